"""A router without origins that has cached a part of a file stops a working mirror for 3 s, again and again.

Promise (docs/guarantees.md, P4): while one path is live, a fetch finishes within twice its loss-free time.
Trigger: the origins fail after the router has cached 30% of the generations for another console's repair.
Expected: at most twice the sum of the mirror's own time and one failover of 3 s. CONTROL=1 leaves the cache
empty.
It runs only with RANKCAST_MANUAL_CASES=1, because it compares real times.
"""

import random
from pathlib import Path

from connectors import MirrorServer
from harness import flip_bit, report_result, require_condition, require_success, wait_until
from operations import is_ready
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

FAILOVER_S = 3
GENERATION_BYTES = 1 << 18
SIZE_BYTES = 200_000_000

studio = MirroredFile(SIZE_BYTES)
server = MirrorServer(bytes_per_second=40e6)
baseline = require_success(studio.run_fetch(VERSION_NAME, [server], "baseline", timeout_s=60))
if not IS_CONTROL:
    offsets = range(0, SIZE_BYTES, GENERATION_BYTES)
    for offset in random.Random(1).sample(offsets, len(offsets) * 3 // 10):
        flip_bit(Path("baseline"), offset)
require_success(studio.run_fetch(VERSION_NAME, [studio.router], "baseline", timeout_s=60))
for origin in studio.origins:
    origin.kill_process()
require_condition(wait_until(lambda: not is_ready(studio.router), 60), "the router still has a route")
fetch = require_success(studio.run_fetch(VERSION_NAME, [studio.router, server], OUTPUT, timeout_s=60))
limit_s = 2 * (baseline.elapsed_s + FAILOVER_S)
report_result(fetch.elapsed_s <= limit_s,
              f"expected at most {limit_s:.1f} s, got {fetch.elapsed_s:.1f} s; "
              f"the mirror alone needs {baseline.elapsed_s:.1f} s")
