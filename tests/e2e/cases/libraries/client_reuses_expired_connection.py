"""Detects this fault: a Client reuses a connection that expired long ago, with its old DNS answer, and
never closes its descriptors.

Expected: after 35 s, the fetch uses the new address. CONTROL=1 makes the second fetch without the Client.
"""

import os
import time
from pathlib import Path

from client_library import MODE_MEMORY, OK, Fetch, create_client
from harness import NAME, create_network, mount_hosts_file, report_result, require_condition, run_tool


def get_used_router(client):
    with Fetch(NAME, [f"edge.example:{old_router.port},pinned"], client=client, mode=MODE_MEMORY) as fetch:
        require_condition(fetch.wait_for_outcome() == OK, fetch.format_outcome())
        return fetch.get_path_details()["router"]


network = create_network()
Path("nsswitch.conf").write_text("hosts: files\n")
run_tool("mount --no-mtab --bind nsswitch.conf /etc/nsswitch.conf")
hosts_file = mount_hosts_file("127.0.0.1 edge.example\n")
origins = network.start_origins(2)
old_router = network.start_router("old", origins)
new_address = f"127.0.0.2:{old_router.port}"
network.start_router("new", origins, {"listen": new_address})
network.publish_content(50_000, origins)

launcher = create_client()
descriptor_count = len(os.listdir("/proc/self/fd"))
get_used_router(launcher)
hosts_file.write_text("127.0.0.2 edge.example\n")
time.sleep(35)
kept_count = len(os.listdir("/proc/self/fd")) - descriptor_count
router = get_used_router(None if os.environ.get("CONTROL") == "1" else launcher)
report_result(
    router == new_address,
    (
        f"after 35 s the Client has {kept_count} descriptors, and the fetch uses {router}; DNS gives"
        f" {new_address}"
    ),
)
