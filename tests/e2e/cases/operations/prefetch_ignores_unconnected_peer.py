"""Detects this fault: `prefetch --all` exits 0 although it lists a configured peer router under
`unanswered`.

Expected: a nonzero exit code, because a router does not answer and is not warm. CONTROL=1 does not
restart the neighbors.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result
from operations import IS_CONTROL, restart_daemon, run_rankcast, stop_daemon, wait_until_ready

network = create_network()
origins = network.start_origins(2)
parents = [network.start_router(f"parent{index}", origins) for index in range(2)]
edge = network.start_router("edge", parents)
wait_until_ready(*origins, *parents, edge)
network.publish_content(1_000_000, origins)
time.sleep(1)
stop_daemon(parents[1])
if not IS_CONTROL:
    for daemon in (*origins, edge):
        restart_daemon(daemon)
        wait_until_ready(daemon)
time.sleep(1)
prefetch = run_rankcast(
    network.binary,
    "prefetch",
    NAME,
    "--all",
    "--quiet",
    "--via",
    origins[0],
    *NETWORK_KEY_ARGUMENTS,
    "--timeout",
    5,
)
report_result(
    prefetch.exit_code != 0,
    (
        "prefetch --all with 1 of 3 routers down: "
        f"{prefetch.format_outcome()}; {prefetch.result.get('unanswered')}"
    ),
)
