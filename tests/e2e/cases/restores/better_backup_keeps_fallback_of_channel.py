"""Detects this fault: the recovery of a second backup returns a lost build, but not the channel change to it.
It imports the first recovery's fallback, so the channel stays on the build that the studio has replaced.

Promise: docs/recovery-guide.md: "you may try another backup, before or after a recovery", and "Each name gets
its latest change if an origin has the content of that".
Trigger: a recovery from Monday's backup, which lacks the hotfix, and then one from Tuesday's, which has the
hotfix and the channel change.
Expected: the channel resolves to the hotfix, or is listed as `lost`. With CONTROL=1, Monday's is not tried.
"""

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, HOTFIX = (f"/game/{label}" for label in ("live", "1.0", "1.1"))

studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.back_up_stores("monday")
studio.publish_file(HOTFIX)
studio.require_command("channel", "set", LIVE, HOTFIX)
studio.back_up_stores("tuesday")
if not IS_CONTROL:
    studio.restore_stores("monday")
    print(studio.recover_history())

studio.restore_stores("tuesday")
outcomes = studio.recover_history()
target = studio.resolve_name(LIVE)
report_result(
    target == HOTFIX or outcomes.get(LIVE) in ("lost", "missed"),
    f"expected {LIVE} to resolve to {HOTFIX}, got {target}; the command listed {outcomes}",
)
