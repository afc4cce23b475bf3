"""Detects this fault: `prefetch --all` exits 0 with a cold router during a rotation of the network key.

Trigger: the only path to that router leads through an origin that has not reloaded its identity yet.

Expected: exit 0 only if both routers are warm. With CONTROL=1, that origin has reloaded too.
"""

import time

from harness import NAME, create_network, report_result
from operations import IS_CONTROL, assign_identity, enroll_node, reload_daemon, run_rankcast, wait_until_ready

network = create_network()
network.generate_keys("new-keys")
origins = network.start_origins(2)
routers = [network.start_router(f"edge-{index}", [origin]) for index, origin in enumerate(origins)]
wait_until_ready(*origins, *routers)
network.publish_content(1_000_000, origins)
for daemon in [*routers, *(origins if IS_CONTROL else origins[:1])]:
    assign_identity(network.binary, daemon, "new-keys")
    reload_daemon(daemon)
time.sleep(2)

identity_path = enroll_node(network.binary, "operator", "publisher", "new-keys")
prefetch = run_rankcast(
    network.binary, "prefetch", NAME, "--all", "--quiet", "--via", routers[0], "--identity", identity_path
)
is_warm = prefetch.exit_code == 0 and prefetch.result["warm_router_count"] == 2
report_result(
    is_warm or (prefetch.exit_code == 3 and not IS_CONTROL),
    f"expected 2 warm routers or exit 3, got {prefetch.format_outcome()} with {prefetch.result}",
)
