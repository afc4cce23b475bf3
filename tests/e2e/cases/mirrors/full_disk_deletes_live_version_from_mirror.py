"""A version that does not fit on the disk makes `mirror` delete all objects of a live version.

Promise: docs/mirrors.md: a run copies only missing objects, and a content that it cannot copy fails the
command after it has exported all others.
Trigger: one object of the live version is missing, and a channel points to a version that does not fit.
Expected: the run keeps the intact objects of the live version. With CONTROL=1, no object is missing.
"""

from pathlib import Path

from connectors import MirroredNetwork
from harness import mount_tmpfs, report_result, require_success
from operations import IS_CONTROL

studio = MirroredNetwork()
Path("mirror").mkdir()
mount_tmpfs("mirror", 60_000_000)
studio.require_command("publish", studio.network.create_source(35_000_000), "/game/1.0")
require_success(studio.run_mirror())
directory = next(Path("mirror/content").iterdir())
inode = (directory / "0").stat().st_ino
if not IS_CONTROL:
    (directory / "64").unlink()
studio.require_command("publish", studio.network.create_source(70_000_000), "/game/2.0")
studio.require_command("channel", "set", "/game/beta", "/game/2.0")
run = studio.run_mirror()
is_kept = (directory / "0").exists() and (directory / "0").stat().st_ino == inode
report_result(is_kept, f"the intact object is {'kept' if is_kept else 'deleted'}: {run.format_outcome()}")
