"""Detects this fault: empty stores that have once run together count as intact. A backup that is restored
beside them needs no recovery, so its outdated release time takes effect, although a router reports the
postponement.

Promise: docs/recovery-guide.md: "Restore or empty every store"; such origins "make no scheduled release"
(docs/guarantees.md: an embargo never ends early).
Trigger: all origins are lost after a postponement. Their replacements are installed and started before the
router reaches them, and nothing is published. The operator stops them, restores the only backup on one, and
starts all three after the old release time.
Expected: a router that starts afterwards does not serve the name. With CONTROL=1, the replacements first
start after the restore.
"""

import shutil
import signal
import time

from harness import report_result, require_trigger
from operations import IS_CONTROL
from recovery_support import RestoreStudio
from studio import format_time

POSTPONED = "/game/2.0"

studio = RestoreStudio()
studio.publish_file(POSTPONED, "--embargo")
old_release_time = time.time() + 8
studio.require_command("release", POSTPONED, "--at", format_time(old_release_time))
studio.back_up_stores()
studio.require_command("release", POSTPONED, "--at", format_time(time.time() + 86_400))
require_trigger(time.time() < old_release_time, "the postponement ended after the old release time")
studio.wait_for_replication()

studio.stop_origins()
studio.router.process.send_signal(signal.SIGSTOP)
for origin in studio.origins:
    shutil.rmtree(origin.store)
if not IS_CONTROL:
    studio.start_origins()
    studio.stop_origins()
studio.router.process.send_signal(signal.SIGCONT)
restored_origin = studio.origins[0]
shutil.rmtree(restored_origin.store, ignore_errors=True)
shutil.copytree(restored_origin.directory / "backup", restored_origin.store)
time.sleep(max(0, old_release_time - time.time()))
studio.start_origins()

recovery = studio.run_command("recover-history")
result = studio.resolve_name(POSTPONED, studio.network.start_router("later", studio.origins))
report_result(
    result != POSTPONED,
    f"recover-history exited {recovery.exit_code}; expected {POSTPONED} to be under embargo, got {result}",
)
