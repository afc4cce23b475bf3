"""Detects this fault: on full disks, `recover-history` times out without naming the cause, and its repeat
exits 0 with "the origins need no recovery". No origin votes, so no unpublish can free the disks.

Promise: docs/guarantees.md: an unpublish survives a full disk (docs/recovery-guide.md: after the command, the
origins accept changes).
Trigger: the disks of all origins are full, and their stores, which have a channel, are marked as restored.
Expected: after at most two commands, an unpublish exits 0. With CONTROL=1, the disks have room.
"""

import shutil

from harness import fill_disk, mount_tmpfs, report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, KEPT, OBSOLETE = "/game/live", "/game/1.0", "/game/0.9"

studio = RestoreStudio()
studio.stop_origins()
for origin in studio.origins:
    mount_tmpfs(origin.directory, 20 << 20)
studio.start_origins()
studio.publish_file(OBSOLETE, size_bytes=3_000_000)
studio.publish_file(KEPT)
studio.require_command("channel", "set", LIVE, KEPT)
studio.wait_for_replication()

studio.stop_origins()
for origin in studio.origins:
    if not IS_CONTROL:
        fill_disk(origin.directory)
    shutil.rmtree(origin.store / "fingerprint")
studio.start_origins()
recoveries = [studio.run_command("recover-history", timeout_s=8) for _ in range(2)]
unpublish = studio.run_command("unpublish", OBSOLETE, timeout_s=8)
report_result(
    unpublish.exit_code == 0,
    f"the two recoveries exited {[command.exit_code for command in recoveries]}; "
    f"expected exit 0 for the unpublish, got {unpublish.format_outcome()[:260]}",
)
