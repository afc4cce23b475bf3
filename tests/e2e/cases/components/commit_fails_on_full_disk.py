"""`commit` exits 6 if the disk has filled since `fetch --stage`. Release 0.5.0 installs the staged version.

The commit writes its plan again as the log, which needs data blocks, before it frees those of the old files.

Promise: `commit` installs the staged version offline, and the fetch has checked the space (docs/updates.md).
Expected: game/2 after `commit`. CONTROL=1 does not fill the disk.
"""

from harness import fill_disk, mount_tmpfs, report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
mount_tmpfs(OUTPUT.parent, 8 << 20)
files = {"game.bin": generate_bytes(2, 1_000_000)}
trees.publish_component("game/1", {"game.bin": generate_bytes(1, 1_000_000)})
trees.publish_component("game/2", files, "game/1")
trees.install_components("game/1")
trees.stage_components("game/2")
if not IS_CONTROL:
    fill_disk(OUTPUT.parent)
commit = trees.run_offline_command("commit")
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(
    commit.exit_code == 0 and not wrong_paths,
    f"expected game/2, got wrong files {wrong_paths}; commit: {commit.format_outcome()}",
)
