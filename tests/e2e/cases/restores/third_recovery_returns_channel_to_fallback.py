"""Detects this fault: a third recovery returns a channel to the fallback of the first one, although the
second one has imported the channel's later change, and the router has that record.

Promise: docs/recovery-guide.md: "Routers keep the latest record of each name", and docs/guarantees.md: an
acknowledged change is never undone.
Trigger: Monday's backup returns the channel to 1.0, and Wednesday's backup has that fallback. Tuesday's
backup moves the channel to 1.1, which is then unpublished with --force. A third recovery uses Wednesday's.
Expected: the channel still exits 4. With CONTROL=1, the third recovery uses a backup after the second one.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time.
"""

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "1.1"))

studio = RestoreStudio()
for name, backup_name in ((OLD, "monday"), (NEW, "tuesday")):
    studio.publish_file(name)
    studio.require_command("channel", "set", LIVE, name)
    studio.back_up_stores(backup_name)
for backup_name, next_backup_name in (("monday", "wednesday"), ("tuesday", "thursday")):
    studio.restore_stores(backup_name)
    studio.recover_history()
    studio.back_up_stores(next_backup_name)
require_condition(studio.resolve_name(LIVE) == NEW, "the second recovery has not imported the channel")
studio.require_command("unpublish", NEW, "--force")
studio.wait_for_replication()
require_condition(studio.resolve_name(LIVE) == "exit 4", "the channel has a target after the unpublish")

studio.restore_stores("thursday" if IS_CONTROL else "wednesday")
outcomes = studio.recover_history()
target = studio.resolve_name(LIVE)
report_result(target == "exit 4", f"expected exit 4, got {target}; the command listed {outcomes}")
