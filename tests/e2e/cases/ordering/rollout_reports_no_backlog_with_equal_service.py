"""Detects this fault: `rollout` reports a backlog of 0 bytes and an end in 0 s with `--service equal`.

Promise: docs/rollout.md: `backlog_bytes` is "what the running fetches of all names still need from the
router". The manual excepts only consoles of release 0.4.0 and earlier.
Trigger: 10 consoles of this release fetch 100 MB each from a router with `--service equal` and 40 Mbit/s.
Expected: `backlog_bytes` is at least 80% of what the consoles lack, or null for "unknown". With CONTROL=1,
the router has the default policy.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowds import Crowd, get_rollout
from harness import NAME, create_network, report_result, require_condition
from operations import IS_CONTROL

CONSOLE_COUNT, SIZE_BYTES, PORT_BPS = 10, 100_000_000, 40e6

network = create_network()
origins = network.start_origins(2)
router = network.start_router(
    "edge", origins, {"egress-limit": f"{PORT_BPS:.0f}bit/s", **({} if IS_CONTROL else {"service": "equal"})})
network.publish_content(SIZE_BYTES, origins)
crowd = Crowd(network)
for _ in range(CONSOLE_COUNT):
    crowd.start_console(NAME, [router], "--rate-limit", "10Mbit/s")
time.sleep(8)
total = get_rollout(network, NAME, router)["total"]
require_condition(len(crowd.list_running_consoles()) == CONSOLE_COUNT, "a fetch has ended")
min_backlog_bytes = CONSOLE_COUNT * SIZE_BYTES - crowd.get_time() * PORT_BPS / 8
report_result(
    total["backlog_bytes"] is None or total["backlog_bytes"] >= 0.8 * min_backlog_bytes,
    f"rollout reports backlog_bytes {total['backlog_bytes']} and expected_end_s {total['expected_end_s']}; "
    f"the consoles lack at least {min_backlog_bytes / 1e6:.0f} MB")
