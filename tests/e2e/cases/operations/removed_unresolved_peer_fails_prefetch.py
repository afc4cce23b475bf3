"""Detects this fault: `prefetch --all` exits 3 for an unresolved peer that a reload has removed.

A parent router accepts the sessions of its neighbors. The operator replaces its only `peer` by a misspelled
name and reloads, and then removes that `peer` and reloads again. Every router is up.

Expected: exit 0. CONTROL=1 omits the first reload.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, mount_hosts_file, report_result
from operations import IS_CONTROL, reload_daemon, run_rankcast, wait_until_ready

network = create_network()
mount_hosts_file("127.0.0.1 edge.test\n")
origins = network.add_origins(2)
parent = network.add_router("parent", [])
edge = network.start_router("edge", [parent])
parent.settings["peer"] = [f"edge.test:{edge.port}"]
parent.start_process()
for origin in origins:
    origin.settings["peer"] = [node.address for node in (*origins, parent)]
    origin.start_process()
wait_until_ready(*origins, parent, edge)
network.publish_content(1_000_000, origins)
if not IS_CONTROL:
    reload_daemon(parent, peer=[f"egde.test:{edge.port}"])
    time.sleep(1)
reload_daemon(parent, peer=[])
time.sleep(3)
wait_until_ready(parent, edge)
prefetch = run_rankcast(network.binary, "prefetch", NAME, "--all", "--quiet", "--via", origins[0],
                        *NETWORK_KEY_ARGUMENTS, "--timeout", 5)
report_result(prefetch.exit_code == 0, f"expected exit 0, got {prefetch.format_outcome()}")
