"""Detects this fault: a second recovery revives a removed channel, although the first one has seen the
removal, and the router has its tombstone.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone.
Trigger: a channel on 1.0 is removed between Monday's and Tuesday's backups, and later set to 1.1, which no
backup has. A recovery from Tuesday's backup keeps it removed. A second one uses Monday's backup.
Expected: exit 4. With CONTROL=1, the second recovery uses Tuesday's backup.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time.
"""

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "1.1"))

studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.back_up_stores("monday")
studio.require_command("unpublish", LIVE)
studio.back_up_stores("tuesday")
studio.publish_file(NEW)
studio.require_command("channel", "set", LIVE, NEW)
studio.wait_for_replication()
studio.restore_stores("tuesday")
first_outcomes = studio.recover_history()
require_condition(studio.resolve_name(LIVE) == "exit 4", f"the first recovery listed {first_outcomes}")

studio.restore_stores("tuesday" if IS_CONTROL else "monday")
outcomes = studio.recover_history()
target = studio.resolve_name(LIVE)
report_result(target == "exit 4", f"expected exit 4, got {target}; the command listed {outcomes}")
