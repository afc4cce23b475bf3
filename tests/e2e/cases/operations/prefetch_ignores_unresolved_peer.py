"""Detects this fault: `prefetch --all` exits 0 and names nobody while a configured peer router is down, if
the name of that peer does not resolve.

The edge router's DNS record disappears with the router, as in a container network. Its parent then restarts.

Expected: a nonzero exit code, as for a configured peer with a numeric address. With CONTROL=1, the name
still resolves.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, mount_hosts_file, report_result
from operations import IS_CONTROL, restart_daemon, run_rankcast, stop_daemon, wait_until_ready

network = create_network()
hosts_path = mount_hosts_file("127.0.0.1 edge.test\n")
origins = network.start_origins(2)
edge = network.start_router("edge", [])
parent = network.start_router("parent", [*origins, f"edge.test:{edge.port}"])
wait_until_ready(*origins, parent, edge)
network.publish_content(1_000_000, origins)
stop_daemon(edge)
if not IS_CONTROL:
    hosts_path.write_text("")
restart_daemon(parent)
wait_until_ready(parent)
time.sleep(1)
prefetch = run_rankcast(network.binary, "prefetch", NAME, "--all", "--quiet", "--via", origins[0],
                        *NETWORK_KEY_ARGUMENTS, "--timeout", 5)
report_result(prefetch.exit_code != 0,
              f"expected a nonzero exit code with 1 of 2 routers down, got {prefetch.format_outcome()}; "
              f"unanswered: {prefetch.result.get('unanswered')}")
