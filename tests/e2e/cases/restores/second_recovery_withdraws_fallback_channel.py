"""Detects this fault: a second recovery replaces a channel's working target by the change that the first one
has listed as `lost`. It lists that change as `imported`, and fetches of the channel exit 4.

Promise: docs/recovery-guide.md: "you may try another backup, before or after a recovery", and "Each name gets
its latest change if an origin has the content of that. Otherwise a channel gets its last target that has
content".
Trigger: a recovery from Monday's backup returns the channel to 1.0, because 1.1 is lost. The studio repeats
the publish of 1.1, and then recovers from Tuesday's backup, which has 1.1 and the channel change.
Expected: the channel resolves to 1.0 or 1.1. With CONTROL=1, the publish is not repeated.
"""

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "1.1"))

studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.back_up_stores("monday")
source = studio.publish_file(NEW)
studio.require_command("channel", "set", LIVE, NEW)
studio.back_up_stores("tuesday")
studio.restore_stores("monday")
first_outcomes = studio.recover_history()
require_condition(studio.resolve_name(LIVE) == OLD, f"the first recovery listed {first_outcomes}")
if not IS_CONTROL:
    studio.require_command("publish", source, NEW)
    studio.wait_for_replication()

studio.restore_stores("tuesday")
outcomes = studio.recover_history()
target = studio.resolve_name(LIVE)
report_result(
    target in (OLD, NEW),
    f"expected {LIVE} to resolve to a version, got {target}; the command listed {outcomes}",
)
