"""Detects this fault: `recover-history` makes a scheduled switch that a hotfix has cancelled, and so moves
the live channel to a version that the studio never made live.

Promise: docs/recovery-guide.md: after a `lost` channel change, "a channel keeps its restored target"
(docs/releases.md: any later change of the channel cancels the switch).
Trigger: the backup has a switch of the live channel to 2.0. Afterwards, the studio publishes the hotfix 1.1
and sets the channel to it, which cancels the switch. It then releases 2.0 for a beta channel only. All
origins are restored, and the router reports these changes. The content of 1.1 is lost.
Expected: the live channel does not resolve to 2.0. With CONTROL=1, the backup has the content of 1.1.
"""

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, BETA, OLD, HOTFIX, NEXT = (f"/game/{label}" for label in ("live", "beta", "1.0", "1.1", "2.0"))

studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.publish_file(NEXT, "--embargo")
studio.require_command("channel", "set", LIVE, NEXT, "--at-release")
if IS_CONTROL:
    studio.publish_file(HOTFIX)
studio.back_up_stores()

if not IS_CONTROL:
    studio.publish_file(HOTFIX)
studio.require_command("channel", "set", LIVE, HOTFIX)
studio.require_command("release", NEXT)
studio.require_command("channel", "set", BETA, NEXT)
studio.wait_for_replication()
require_condition(studio.resolve_name(LIVE) == HOTFIX, "the hotfix has not cancelled the switch")

studio.restore_stores()
print(studio.recover_history())
target = studio.resolve_name(LIVE)
report_result(target in (OLD, HOTFIX), f"expected {LIVE} to resolve to {OLD} or {HOTFIX}, got {target}")
