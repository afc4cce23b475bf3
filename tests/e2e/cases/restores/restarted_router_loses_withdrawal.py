"""Detects this fault: a router with a disk cache and a state directory forgets a withdrawal at its restart,
so the restore of all origins publishes the withdrawn build again.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone. The limit is documented in
docs/recovery-guide.md, but serves withdrawn content after an ordinary restart.
Trigger: a name is unpublished after the backup. The router restarts while the origins are down for the
restore.
Expected: after the recovery, the name exits 4. With CONTROL=1, the router keeps running.
"""

from harness import report_result, require_condition
from operations import IS_CONTROL, restart_daemon, wait_until_ready
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"

studio = RestoreStudio()
studio.router.settings.update(
    {"state-directory": "edge/state", "disk-cache": "edge/cache", "disk-cache-size": "256MiB"}
)
restart_daemon(studio.router)
wait_until_ready(studio.router)
studio.publish_file(WITHDRAWN)
require_condition(studio.resolve_name(WITHDRAWN) == WITHDRAWN, "the router does not serve the name")
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN)
studio.wait_for_replication()

studio.stop_origins()
if not IS_CONTROL:
    restart_daemon(studio.router)
studio.restore_stores()
outcomes = studio.recover_history()
result = studio.resolve_name(WITHDRAWN)
report_result(result == "exit 4", f"expected exit 4, got {result}; the command listed {outcomes}")
