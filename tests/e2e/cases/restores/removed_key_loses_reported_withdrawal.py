"""Detects this fault: `recover-history` publishes a withdrawn build again, and does not list it, if the key
that has signed its unpublish has left the trust since.

Promise: docs/guarantees.md: an unpublish survives the removal of its key (docs/recovery-guide.md: the command
lists each change, and one of an untrusted key as `skipped`).
Trigger: after the backup, a second key unpublishes a name, and is then removed. All origins are restored, and
the router reports the tombstone.
Expected: the name exits 4, or the command names it. With CONTROL=1, the key stays trusted.
"""

import time

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio, get_outcomes

WITHDRAWN = "/game/1.0"

studio = RestoreStudio(key_directories=("keys", "retired-keys"))
studio.publish_file(WITHDRAWN)
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN, key_directories=["retired-keys"])
studio.wait_for_replication()
if not IS_CONTROL:
    for daemon in (*studio.origins, studio.router):
        daemon.reload_trust(["keys"])
time.sleep(1)
require_condition(
    studio.resolve_name(WITHDRAWN) == "exit 4", "the unpublish has not survived the key's removal"
)

studio.restore_stores()
recovery = studio.run_command("recover-history", key_directories=studio.key_directories)
require_condition(recovery.exit_code == 0 or WITHDRAWN in recovery.stderr, recovery.format_outcome())
outcomes = get_outcomes(recovery)
time.sleep(1)
result = studio.resolve_name(WITHDRAWN)
report_result(
    result == "exit 4" or WITHDRAWN in outcomes or WITHDRAWN in recovery.stderr,
    f"expected exit 4 or a listed name, got {result}; the command listed {outcomes}",
)
