"""Detects this fault: the only router that knows a withdrawal is unreachable during `recover-history`. After
its return, it serves the withdrawn build, and no command shows the lost withdrawal to the operator.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone. The limit is documented, but serves
withdrawn content after an ordinary pause.
Trigger: a name is unpublished after the backup. The router is paused from the restore until after the
recovery.
Expected: after the router's return and a repeated command, the name exits 4, or that command names it. With
CONTROL=1, the router is not paused.
"""

import signal
import time

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"

studio = RestoreStudio()
studio.publish_file(WITHDRAWN)
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN)
studio.wait_for_replication()

if not IS_CONTROL:
    studio.router.process.send_signal(signal.SIGSTOP)
studio.restore_stores()
studio.recover_history()
studio.router.process.send_signal(signal.SIGCONT)
time.sleep(8)
repeat = studio.run_command("recover-history")
is_listed = WITHDRAWN in f"{repeat.result}{repeat.stderr}"
result = studio.resolve_name(WITHDRAWN)
report_result(
    result == "exit 4" or is_listed,
    f"expected exit 4 or a report of the name, got {result}; the repeated command listed "
    f"{repeat.result.get('changes')} with {repeat.format_outcome()}",
)
