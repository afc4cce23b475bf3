"""Detects this fault: `recover-history` moves the live channel to a version whose content no origin has, and
lists that as `imported`. Fetches of the channel exit 3, and no origin becomes ready.

Promise: docs/store-format.md: a backup of a running origin "lacks what is published while it runs"
(docs/recovery-guide.md: a channel change is imported "if an origin has the content", and otherwise the
channel keeps its restored target).
Trigger: 1.1 is published while `tar` backs up the running origins, so each archive has its record without its
content. The channel is set to 1.1 after the backup. All origins are restored.
Expected: the channel resolves to 1.0, and the origins become ready. With CONTROL=1, the publish starts after
tar has ended.
"""

import shutil
import subprocess

from harness import report_result, wait_until
from operations import IS_CONTROL, get_admin_response, is_ready
from recovery_support import RestoreStudio

LIVE, OLD, NEW = "/game/live", "/game/1.0", "/game/1.1"

studio = RestoreStudio()
studio.publish_file(OLD, size_bytes=5_000_000)
studio.require_command("channel", "set", LIVE, OLD)
studio.wait_for_replication()

# The pipe is a slow backup medium: tar blocks inside the first content file until the pipe is read again.
processes = [
    subprocess.Popen(
        ["tar", "--create", "--sort=name", "-C", origin.directory, "store"], stdout=subprocess.PIPE
    )
    for origin in studio.origins
]
archives = [process.stdout.read(None if IS_CONTROL else 1_000_000) for process in processes]
studio.publish_file(NEW)
studio.wait_for_replication()
archives = [archive + process.stdout.read() for archive, process in zip(archives, processes)]
studio.require_command("channel", "set", LIVE, NEW)
studio.wait_for_replication()

studio.stop_origins()
for origin, archive in zip(studio.origins, archives):
    shutil.rmtree(origin.store)
    subprocess.run(["tar", "--extract", "-C", origin.directory], input=archive, check=True)
studio.start_origins()
outcomes = studio.recover_history()
target = studio.resolve_name(LIVE)
are_ready = wait_until(lambda: all(map(is_ready, studio.origins)), 10)
report_result(
    target == OLD and are_ready,
    (
        f"expected {LIVE} to resolve to {OLD} and ready origins, got {target} and /readyz "
        f"{get_admin_response(studio.origins[0], '/readyz')}; the command listed {outcomes}"
    ),
)
