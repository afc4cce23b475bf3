"""Detects this fault: after a recovery, a backup of the lost period on one origin publishes a withdrawn build
again, if the other origins have rebooted.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone, and docs/name-history.md: a single
restored origin does not return a lost name.
Trigger: a build is published and unpublished after Monday's backup, from which all origins recover while no
router knows the name. Origin 0 later gets a backup with that build, and the other two reboot meanwhile.
Expected: exit 4. With CONTROL=1, they restart without a reboot.
"""

import shutil
import time
from pathlib import Path

from harness import report_result, require_condition
from operations import IS_CONTROL, wait_until_ready
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.1"

studio = RestoreStudio()
studio.publish_file("/game/1.0")
studio.back_up_stores("monday")
studio.router.kill_process()
studio.publish_file(WITHDRAWN)
studio.back_up_stores("tuesday")
studio.require_command("unpublish", WITHDRAWN)
studio.restore_stores("monday")
studio.router.start_process()
studio.recover_history()
require_condition(studio.resolve_name(WITHDRAWN) == "exit 4", "the recovery has kept the name")

studio.stop_origins()
restored_origin = studio.origins[0]
shutil.rmtree(restored_origin.store)
shutil.copytree(restored_origin.directory / "tuesday", restored_origin.store)
if not IS_CONTROL:
    for witness in Path("/dev/shm").glob("rankcast-*"):  # The case has its own /dev/shm.
        witness.unlink()
studio.start_origins()
wait_until_ready(*studio.origins)
time.sleep(3)
result = studio.resolve_name(WITHDRAWN)
report_result(result == "exit 4", f"expected exit 4, got {result}")
