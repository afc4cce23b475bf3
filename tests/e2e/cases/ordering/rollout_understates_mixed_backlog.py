"""Detects this fault: `rollout` omits most of the backlog when under a fifth of the fetches are large.

Promise: docs/rollout.md: `backlog_bytes` is "what the running fetches of all names still need from the
router", and `expected_end_s` is the time for that at its present rate.
Trigger: at a port of 40 Mbit/s, 20 consoles fetch a patch of 8 MB while 3 install a game of 300 MB.
Expected: `backlog_bytes` is at least 80% of what the consoles lack, and `expected_end_s` at least 80% of the
time for that. With CONTROL=1, all 23 consoles install the game.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowds import Crowd, get_rollout
from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL

PORT_BPS = 40e6
SIZES_BYTES = {"/cilverne/starfall/patch": 8_000_000, "/cilverne/starfall/game": 300_000_000}
PATCH_NAME, GAME_NAME = SIZES_BYTES

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"egress-limit": f"{PORT_BPS:.0f}bit/s"})
for name, size_bytes in SIZES_BYTES.items():
    require_success(network.publish_file(network.create_source(size_bytes), name, origins, timeout_s=60))
names = [GAME_NAME if IS_CONTROL else PATCH_NAME] * 20 + [GAME_NAME] * 3
crowd = Crowd(network)
for name in names:
    crowd.start_console(name, [router], "--rate-limit", "10Mbit/s")
time.sleep(6)
total = get_rollout(network, GAME_NAME, router)["total"]
require_condition(all(console.exit_code in (None, 0) for console in crowd.consoles), "a fetch has failed")
min_backlog_bytes = sum(SIZES_BYTES[name] for name in names) - crowd.get_time() * PORT_BPS / 8
min_end_s = 8 * min_backlog_bytes / PORT_BPS
report_result(
    total["backlog_bytes"] >= 0.8 * min_backlog_bytes and total["expected_end_s"] >= 0.8 * min_end_s,
    f"rollout reports {total['backlog_bytes'] / 1e6:.0f} MB and an end in {total['expected_end_s']} s; "
    f"the consoles lack at least {min_backlog_bytes / 1e6:.0f} MB, which takes {min_end_s:.0f} s")
