"""Detects this fault: a router that keeps running reports the names that the restored stores lack only to the
first run of the origins. After a second start, `recover-history` neither imports nor lists them.

Promise: docs/recovery-guide.md: "Each router reports the records that the origins lack", and only the restart
of a router makes it forget them.
Trigger: 1.1 is published on Tuesday. On Wednesday, it is unpublished, and a channel is created. The operator
restores Monday's backup, previews the recovery, and then restores the later backup of Tuesday instead.
Expected: 1.1 stays withdrawn (exit 4), and the channel resolves. With CONTROL=1, Tuesday's backup is restored
at once.
"""

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

CHANNEL, OLD, WITHDRAWN = "/game/stable", "/game/1.0", "/game/1.1"

studio = RestoreStudio()
studio.publish_file(OLD)
studio.back_up_stores("monday")
studio.publish_file(WITHDRAWN)
studio.back_up_stores("tuesday")
studio.require_command("unpublish", WITHDRAWN)
studio.require_command("channel", "set", CHANNEL, OLD)
studio.wait_for_replication()

if not IS_CONTROL:
    studio.restore_stores("monday")
    print("preview:", studio.recover_history("--dry-run"))
studio.restore_stores("tuesday")
outcomes = studio.recover_history()
results = [studio.resolve_name(WITHDRAWN), studio.resolve_name(CHANNEL)]
report_result(
    results == ["exit 4", OLD],
    f"expected {['exit 4', OLD]} for {WITHDRAWN} and {CHANNEL}, got {results}; the command listed {outcomes}",
)
