"""Detects this fault: `rollout` exits 4 for a published and cached name while one origin of three restarts.

Trigger: a rolling restart of the origins, which are 100 ms away from the router. While the router loads the
new log of one origin, it reports that it knows no name, although the other two logs are complete.

Expected: every `rollout` exits 0 and shows the router as warm. With CONTROL=1, no origin restarts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, restart_daemon, run_rankcast, wait_until_ready
from origin_support import publish_small_names

network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", [network.add_link(origin, 100, 100) for origin in origins])
wait_until_ready(*origins, router)
publish_small_names(network, origins, 150)
network.publish_content(1_000_000, origins)


def run_router_command(*arguments):
    return run_rankcast(network.binary, *arguments, "--via", router, *NETWORK_KEY_ARGUMENTS)


def restart_origins():
    for origin in origins:
        if not IS_CONTROL:
            restart_daemon(origin)
        wait_until_ready(origin)
        time.sleep(2)


require_success(run_router_command("prefetch", NAME, "--quiet"))
rollouts = []
with ThreadPoolExecutor(1) as executor:
    restarts = executor.submit(restart_origins)
    while not restarts.done():
        rollouts.append(run_router_command("rollout", NAME))
    restarts.result()
failures = [
    rollout for rollout in rollouts if rollout.exit_code or not rollout.result["total"]["warm_router_count"]
]
report_result(
    not failures,
    f"expected 0 wrong results of {len(rollouts)}, got {len(failures)}"
    + (f", such as {failures[0].format_outcome()}" if failures else ""),
)
