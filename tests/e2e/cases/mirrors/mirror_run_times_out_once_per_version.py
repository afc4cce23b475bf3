"""In an outage of the origins, `mirror` waits for `--timeout` once for each version that it lacks, and keeps
its lock.

Promise: docs/cli.md, Common options: `--timeout` is the longest time without progress.
Trigger: the origins become unreachable while a run with `--timeout 2` has 11 versions left to copy.
Expected: the command ends within 3 timeouts. With CONTROL=1, only one version is left.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from connectors import MirroredNetwork, get_record_path
from harness import report_result, require_condition, wait_until
from studio import IS_CONTROL

TIMEOUT_S = 2

studio = MirroredNetwork()
for index in range(2 if IS_CONTROL else 12):
    studio.require_command("publish", studio.network.create_source(3_000_000), f"/game/{index:02}")
links = [studio.network.add_link(origin, 10, 20) for origin in studio.origins]
mirror = studio.start_mirror("--timeout", TIMEOUT_S, origins=links)
require_condition(
    wait_until(get_record_path("/game/00").exists, 60), "the run has not exported its first version"
)
for link in links:
    link.kill_process()
outage_time = time.monotonic()
mirror.wait_for_exit(100)
duration_s = time.monotonic() - outage_time
require_condition(mirror.exit_code != 0, "the run has ended before the outage")
report_result(
    duration_s < 3 * TIMEOUT_S,
    f"expected an exit within {3 * TIMEOUT_S} s, got exit {mirror.exit_code} after {duration_s:.1f} s",
)
