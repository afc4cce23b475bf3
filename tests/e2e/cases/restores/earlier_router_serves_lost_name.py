"""Detects this fault: a router of 0.4.0 keeps serving a `lost` name after `recover-history`, while the
origins deny it.

Promise: docs/guarantees.md: a lost change returns only through `recover-history`; CHANGELOG.md: routers of
0.4.0 keep working.
Trigger: a name is published after the backup, and cached. Two stores are restored, and the third is emptied.
Expected: a fetch through the router exits 4. With CONTROL=1, the router has the current release.
RANKCAST_342685E3 names the rankcast program of 0.4.0.
"""

import shutil
import time

from harness import report_result, require_condition
from operations import IS_CONTROL, get_release_binary, restart_daemon, wait_until_ready
from recovery_support import RestoreStudio

LOST = "/game/1.1"

studio = RestoreStudio()
if not IS_CONTROL:
    restart_daemon(studio.router, get_release_binary("RANKCAST_342685E3"))
    wait_until_ready(studio.router)
studio.publish_file("/game/1.0")
studio.back_up_stores()
studio.publish_file(LOST)
studio.wait_for_replication()
require_condition(studio.resolve_name(LOST) == LOST, "the router does not serve the name")

empty_backup = studio.origins[2].directory / "backup"
shutil.rmtree(empty_backup)
empty_backup.mkdir()
studio.restore_stores()
outcomes = studio.recover_history()
time.sleep(5)
result = studio.resolve_name(LOST)
report_result(result == "exit 4", f"expected exit 4, got {result}; the command listed {outcomes}")
