"""Detects this fault: a Publisher that is created during a partial DNS failure can never publish.

Expected: the constructor gives RANKCAST_UNAVAILABLE, or the Publisher publishes once DNS has recovered.
CONTROL=1 leaves out the DNS failure.
"""

import os
from pathlib import Path

from client_library import OK, UNAVAILABLE, Publisher
from harness import NAME, create_network, mount_hosts_file, report_result, require_success, run_tool

COMPLETE_HOSTS = "127.0.0.1 origin0.example\n127.0.0.1 origin1.example\n"

network = create_network()
Path("nsswitch.conf").write_text("hosts: files\n")
run_tool("mount --no-mtab --bind nsswitch.conf /etc/nsswitch.conf")
hosts_file = mount_hosts_file(
    COMPLETE_HOSTS if os.environ.get("CONTROL") == "1" else "127.0.0.1 origin0.example\n"
)
addresses = [f"{origin.label}.example:{origin.port}" for origin in network.start_origins(2)]
source = network.create_source(100_000)

command = network.publish_file(source, f"{NAME}-command", addresses)
publisher = Publisher(addresses, must_succeed=False)
if publisher.status != OK:
    report_result(
        publisher.status == UNAVAILABLE, f"rankcast_create_publisher gives status {publisher.status}"
    )
first_status = publisher.publish_version(source, NAME)

hosts_file.write_text(COMPLETE_HOSTS)
require_success(network.publish_file(source, f"{NAME}-command", addresses))
second_status = publisher.publish_version(source, NAME)
message = f" ({publisher.get_error_message()})" if second_status != OK else ""
report_result(
    first_status == command.exit_code and second_status == OK,
    (
        f"during the failure, the command exits {command.exit_code} and the library gives {first_status}; "
        f"after it, the command exits 0 and the library gives {second_status}{message}"
    ),
)
