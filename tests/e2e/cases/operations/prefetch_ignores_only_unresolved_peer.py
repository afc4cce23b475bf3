"""Detects this fault: `prefetch --all` exits 0 while a router is down, if none of its parent's peers resolve.

The origins name the parent as a peer, and the parent names only the edge router. The edge router's DNS record
disappears with the router, and the parent restarts.

Expected: a nonzero exit code. With CONTROL=1, the parent also has an origin's numeric address as a peer.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, mount_hosts_file, report_result
from operations import IS_CONTROL, restart_daemon, run_rankcast, stop_daemon, wait_until_ready

network = create_network()
hosts_path = mount_hosts_file("127.0.0.1 edge.test\n")
origins = network.add_origins(2)
edge = network.start_router("edge", [])
parent = network.start_router("parent", [f"edge.test:{edge.port}", *(origins[:1] if IS_CONTROL else [])])
for origin in origins:
    origin.settings["peer"] = [node.address for node in (*origins, parent)]
    origin.start_process()
wait_until_ready(*origins, parent, edge)
network.publish_content(1_000_000, origins)
stop_daemon(edge)
hosts_path.write_text("")
restart_daemon(parent)
wait_until_ready(parent)
time.sleep(2)
prefetch = run_rankcast(network.binary, "prefetch", NAME, "--all", "--quiet", "--via", origins[0],
                        *NETWORK_KEY_ARGUMENTS, "--timeout", 5)
report_result(prefetch.exit_code != 0,
              f"expected a nonzero exit code with 1 of 2 routers down, got {prefetch.format_outcome()}")
