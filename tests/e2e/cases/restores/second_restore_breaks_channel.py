"""Detects this fault: if the backup precedes an earlier `recover-history`, the next one leaves a channel
without a target, and drops a scheduled switch without listing it.

Promise: docs/recovery-guide.md: after a `lost` channel change, "a channel keeps its restored target"; "a
switch from the backup" stays scheduled, and a backup of any age.
Trigger: all stores are moved to new disks by a copy, which needs a recovery. The studio then publishes 1.1
and sets the live channel to it. All origins are restored from the backup of the night before the move.
Expected: the live channel resolves to 1.0, and the release of 2.0 switches the other channel. With CONTROL=1,
the stores are not moved.
"""

import time

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, RETAIL, OLD, HOTFIX, NEXT = (f"/game/{label}" for label in ("live", "retail", "1.0", "1.1", "2.0"))

studio = RestoreStudio()
studio.publish_file(OLD)
studio.publish_file(NEXT, "--embargo")
studio.require_command("channel", "set", LIVE, OLD)
studio.require_command("channel", "set", RETAIL, OLD)
studio.require_command("channel", "set", RETAIL, NEXT, "--at-release")
studio.back_up_stores()
if not IS_CONTROL:
    studio.back_up_stores("moved")
    studio.restore_stores("moved")
    print(studio.recover_history())
studio.publish_file(HOTFIX)
studio.require_command("channel", "set", LIVE, HOTFIX)
studio.wait_for_replication()

studio.restore_stores()
print(studio.recover_history())
studio.require_command("release", NEXT)
time.sleep(1)
targets = [studio.resolve_name(LIVE), studio.resolve_name(RETAIL)]
report_result(
    targets == [OLD, NEXT], f"expected {LIVE} and {RETAIL} to resolve to {[OLD, NEXT]}, got {targets}"
)
