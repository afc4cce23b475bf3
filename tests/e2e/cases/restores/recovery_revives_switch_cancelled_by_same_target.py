"""`recover-history` restores a scheduled switch although a router reports the `channel set` that has
cancelled it.

The release then moves the live channel to a build that the studio had taken off it. docs/recovery-guide.md
states this rule, but it gives a wrong version with default settings.

Promise: a change of the channel cancels its scheduled switch (docs/releases.md), and a recovery imports a
router's channel change (docs/recovery-guide.md).
Trigger: after the backup, `channel set` to the present target cancels the switch; all origins are then
restored.
Expected: the channel keeps its target after the release. With CONTROL=1, the backup follows the cancellation.
"""

import time

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

OLD, NEW, LIVE = (f"/cilverne/starfall/{label}" for label in ("1.9", "2.0", "stable"))
studio = RestoreStudio()
studio.publish_file(OLD)
studio.publish_file(NEW, "--embargo")
studio.require_command("channel", "set", LIVE, OLD)
studio.require_command("channel", "set", LIVE, NEW, "--at-release")
if not IS_CONTROL:
    studio.back_up_stores()
studio.require_command("channel", "set", LIVE, OLD)
studio.back_up_stores() if IS_CONTROL else studio.wait_for_replication()
studio.restore_stores()
outcomes = studio.recover_history()
studio.require_command("release", NEW)
time.sleep(2)
target = studio.resolve_name(LIVE)
report_result(
    target == OLD, f"expected {OLD} on the channel, got {target}; the recovery has listed {outcomes}"
)
