"""With a damaged log of one of two staged components, `commit` installs the other and says that nothing is
staged.

Promise: "It exits 6 if a staged file, a kept file or a state file has changed" (docs/cli.md,
docs/components.md).
Trigger: one flipped bit in one `commit.staged`; the case tries each such file in turn.
Expected: both new versions with exit 0, or exit 6. With CONTROL=1, no bit is flipped.
"""

import shutil

from read_faults import read_output_files
from harness import flip_bit, report_result, require_condition
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
for component in ("game", "pack"):
    trees.publish_component(f"{component}/1", {f"{component}.bin": b"old"})
    trees.publish_component(f"{component}/2", {f"{component}.bin": b"new"}, f"{component}/1")
trees.install_components("game/1", "pack/1")
trees.stage_components("game/2", "pack/2")
log_paths = sorted(OUTPUT.parent.rglob("commit.staged"))
require_condition(log_paths, "the state directory has no commit.staged")
shutil.copytree(OUTPUT.parent, "snapshot")
for path in log_paths:
    shutil.rmtree(OUTPUT.parent)
    shutil.copytree("snapshot", OUTPUT.parent)
    if not IS_CONTROL:
        flip_bit(path, path.stat().st_size // 2)
    commit, files = trees.run_offline_command("commit"), read_output_files()
    if commit.exit_code != 6 and (commit.exit_code, files) != (0, {"game.bin": b"new", "pack.bin": b"new"}):
        report_result(
            False,
            f"expected exit 6 or both versions with a damaged {path}, got {files}; {commit.format_outcome()}",
        )
report_result(True, f"each of {len(log_paths)} runs has exited 6 or installed both versions")
