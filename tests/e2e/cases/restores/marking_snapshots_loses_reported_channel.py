"""Detects this fault: the remedy for exit 7 of `recover-history` restarts all origins, and the router does
not report a name that the stores lack a second time. The change that has caused the exit code is lost
silently.

Promise: docs/recovery-guide.md: "If the stores look intact but lack a router's record, it exits 7; mark them
all as restored".
Trigger: a channel is created after the snapshots of all disks. They are restored unmarked, and the hosts
reboot. The operator follows the error message.
Expected: the channel resolves. With CONTROL=1, the stores are marked before their first start. It needs loop
devices.
"""

import shutil
from pathlib import Path

from harness import report_result, require_condition, run_tool
from operations import IS_CONTROL
from recovery_support import RestoreStudio

CHANNEL, TARGET = "/game/stable", "/game/1.0"


def copy_images(source_suffix, destination_suffix):
    studio.stop_origins()
    for origin in studio.origins:
        run_tool(f"umount --no-mtab {origin.directory}")
        run_tool(f"cp --sparse=always {origin.label}.{source_suffix} {origin.label}.{destination_suffix}")
        run_tool(f"mount --no-mtab -o loop {origin.label}.img {origin.directory}")


def mark_stores():
    studio.stop_origins()
    for origin in studio.origins:
        shutil.rmtree(origin.store / "fingerprint")


studio = RestoreStudio()
studio.stop_origins()
for origin in studio.origins:
    run_tool(f"truncate -s 40M {origin.label}.img")
    run_tool(f"mkfs.ext4 -q {origin.label}.img")
    run_tool(f"mount --no-mtab -o loop {origin.label}.img {origin.directory}")
studio.start_origins()
studio.publish_file(TARGET)
studio.wait_for_replication()
copy_images("img", "snapshot")
studio.start_origins()
studio.require_command("channel", "set", CHANNEL, TARGET)
studio.wait_for_replication()

copy_images("snapshot", "img")
is_private = not any(path.is_relative_to("/dev/shm") for path in (studio.binary, Path.cwd()))
require_condition(is_private, "the case needs a private /dev/shm")
for witness_path in Path("/dev/shm").glob("rankcast-*"):
    witness_path.unlink()
if not IS_CONTROL:
    studio.start_origins()
    print(studio.run_command("recover-history").format_outcome())
mark_stores()
studio.start_origins()
outcomes = studio.recover_history()
target = studio.resolve_name(CHANNEL)
report_result(
    target == TARGET,
    f"expected {CHANNEL} to resolve to {TARGET}, got {target}; the command listed {outcomes}",
)
