"""Detects this fault: after a rotation of the network key by a reload, a router saves its records under the
old key's file name, and its next start reads that of the new key. A restore then undoes a withdrawal.

Promise: docs/recovery-guide.md: routers keep the latest record of each name, "so any node may restart".
Trigger: the network key is rotated as in docs/identities.md. A name is unpublished after the backup. The
router restarts while the origins are down for the restore.
Expected: after the recovery, the name exits 4. With CONTROL=1, the key is not rotated.
"""

import shutil
import signal
import time
from pathlib import Path

from harness import report_result, require_condition
from operations import IS_CONTROL, restart_daemon
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"

studio = RestoreStudio()
if not IS_CONTROL:
    studio.network.generate_keys("next")
    shutil.copy("next/network.key", "keys/network.key")
    for daemon in (*studio.origins, studio.router):
        daemon.process.send_signal(signal.SIGHUP)
    time.sleep(2)
    # The new publisher.pub names the new network.
    shutil.copy("next/publisher.key", "keys/publisher.key")
    shutil.copy("next/publisher.pub", "keys/publisher.pub")
    for daemon in (*studio.origins, studio.router):
        daemon.process.send_signal(signal.SIGHUP)
    time.sleep(2)
studio.publish_file(WITHDRAWN)
require_condition(studio.resolve_name(WITHDRAWN) == WITHDRAWN, "the router does not serve the name")
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN)
studio.wait_for_replication()
time.sleep(2)

studio.stop_origins()
restart_daemon(studio.router)
studio.restore_stores()
outcomes = studio.recover_history()
result = studio.resolve_name(WITHDRAWN)
file_count = len(list(Path().rglob("*.heads")))
report_result(
    result == "exit 4",
    f"expected exit 4, got {result}; the command listed {outcomes}; {file_count} .heads files exist",
)
