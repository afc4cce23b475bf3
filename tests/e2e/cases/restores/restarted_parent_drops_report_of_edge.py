"""Detects this fault: a parent router that restarts while the origins are down copies the records of its edge
router, and then neither reports nor relays those whose names the backup lacks.

Promise: docs/recovery-guide.md: "Each router reports the records that the origins lack"; only "a change that
no reachable router has stays lost".
Trigger: a channel is created after the backup. The outage of the origins' site also restarts the parent
router. The edge router keeps running.
Expected: `recover-history` imports the channel. With CONTROL=1, the parent keeps running too.
"""

import time

from harness import report_result
from operations import IS_CONTROL, restart_daemon, wait_until_ready
from recovery_support import REPORT_DELAY_S, RestoreStudio

CHANNEL, TARGET = "/game/stable", "/game/1.0"

studio = RestoreStudio()
parent = studio.router
edge = studio.network.start_router("child", [parent])
wait_until_ready(edge)
studio.publish_file(TARGET)
studio.back_up_stores()
studio.require_command("channel", "set", CHANNEL, TARGET)
studio.wait_for_replication()

studio.stop_origins()
if not IS_CONTROL:
    restart_daemon(parent)
time.sleep(4)
studio.restore_stores()
time.sleep(REPORT_DELAY_S)
outcomes = studio.recover_history()
target = studio.resolve_name(CHANNEL, edge)
report_result(
    target == TARGET,
    f"expected {CHANNEL} to resolve to {TARGET}, got {target}; the command listed {outcomes}",
)
