"""Detects this fault: if `recover-history` is interrupted and repeated while the only router that knows a
withdrawal is unreachable, that router drops the withdrawal at its return, and no command lists it.

Promise: docs/name-history.md: "A report therefore ends only when the origins have its change or a recovery
has listed it". docs/recovery-guide.md: the outcome `missed`.
Trigger: as in late_router_loses_withdrawal, but the command is killed after it has sent its records, and is
repeated. Each run raises the slot, so the second record appears to include the withdrawal.
Expected: after the router's return, the name exits 4 or is `missed`. With CONTROL=1, no command is killed.
"""

import signal
import time

from harness import report_result, require_trigger
from operations import IS_CONTROL
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"
RTT_MS = 1000

studio = RestoreStudio()
studio.publish_file(WITHDRAWN)
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN)
studio.wait_for_replication()

studio.router.process.send_signal(signal.SIGSTOP)
studio.restore_stores()
if not IS_CONTROL:
    links = [studio.network.add_link(origin, 100, RTT_MS) for origin in studio.origins]
    command = studio.start_command("recover-history", origins=links)
    next(line for line in command.process.stderr if line.startswith("starting"))
    time.sleep(RTT_MS / 2000)
    command.process.kill()
    command.process.communicate()
    time.sleep(1)
require_trigger(studio.require_command("recover-history").result["is_needed"], "the kill was too late")
studio.router.process.send_signal(signal.SIGCONT)
time.sleep(8)
changes = studio.require_command("recover-history").result["changes"]
result = studio.resolve_name(WITHDRAWN)
report_result(
    result == "exit 4" or any(change["name"] == WITHDRAWN for change in changes),
    f"expected exit 4 or a report of the name, got {result}; the last command listed {changes}",
)
