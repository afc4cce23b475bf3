"""Detects this fault: `rollout` reports an end in 0 s for a router that has a backlog and sends nothing.

Promise: docs/rollout.md: `backlog_s` is "the time for that at its present rate", and `expected_end_s` is the
longest `backlog_s`.
Trigger: 10 consoles fetch 100 MB from a cold router, and its origins stop.
Expected: while `backlog_bytes` is positive, `expected_end_s` is null for "unknown", or at least the time that
the port needs. With CONTROL=1, the origins keep running.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowds import Crowd, get_rollout
from harness import NAME, create_network, report_result, require_condition
from operations import IS_CONTROL

PORT_BPS = 40e6

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"egress-limit": f"{PORT_BPS:.0f}bit/s"})
network.publish_content(100_000_000, origins)
crowd = Crowd(network)
for _ in range(10):
    crowd.start_console(NAME, [router], "--rate-limit", "4Mbit/s")
time.sleep(5)
for origin in [] if IS_CONTROL else origins:
    origin.kill_process()
time.sleep(20)
total = get_rollout(network, NAME, router)["total"]
require_condition(len(crowd.list_running_consoles()) == 10, "a fetch has ended")
min_end_s = 8 * total["backlog_bytes"] / PORT_BPS
report_result(
    total["expected_end_s"] is None or total["expected_end_s"] >= 0.8 * min_end_s,
    (
        f"rollout reports backlog_bytes {total['backlog_bytes']} and expected_end_s"
        f" {total['expected_end_s']}; the port needs {min_end_s:.0f} s for that backlog"
    ),
)
