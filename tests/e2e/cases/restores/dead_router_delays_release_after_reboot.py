"""Detects this fault: at any time after a reboot of the origins, one dead router delays the first scheduled
release by 7 s, because the survey of the routers starts only when a release is scheduled.

Promise: docs/name-history.md: the origins' question to the routers "takes until 2 s after the start".
Trigger: all origins restart without their witnesses. Later, another router is killed, and a release is
scheduled 2 s ahead.
Expected: the release is at most 3 s late. With CONTROL=1, the router keeps running.
It needs RANKCAST_MANUAL_CASES=1, because it compares times.
"""

import time
from datetime import datetime, timezone
from pathlib import Path

from harness import report_result, wait_until
from operations import IS_CONTROL, wait_until_ready
from recovery_support import RestoreStudio

NEXT = "/game/2.0"

studio = RestoreStudio()
other_router = studio.network.start_router("edge2", studio.origins)
studio.publish_file(NEXT, "--embargo")
studio.wait_for_replication()
studio.stop_origins()
for witness in Path("/dev/shm").glob("rankcast-*"):
    witness.unlink()
studio.start_origins()
wait_until_ready(*studio.origins, studio.router, other_router)
time.sleep(10)
if not IS_CONTROL:
    other_router.kill_process()
time.sleep(2)

release_time = int(time.time()) + 2
release_text = datetime.fromtimestamp(release_time, timezone.utc).isoformat()
studio.require_command("release", NEXT, "--at", release_text)
wait_until(lambda: studio.resolve_name(NEXT) == NEXT, 30)
delay_s = time.time() - release_time
report_result(delay_s < 3, f"expected a delay below 3 s, got {delay_s:.1f} s")
