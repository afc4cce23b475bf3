"""`commit` exits 0 after it has stored the pack's bytes as the game's overridden file.

The copy in `.rankcast-overridden` is removed between `fetch --stage` and `commit`. The commit replaces it,
without a check, with the file at the listed path, which is the pack's. The committed game fails `verify`.

Promise: `commit` exits "6 if a staged, kept or state file has changed" (docs/cli.md).
Expected: `commit` fails, or the game passes `verify`. CONTROL=1 keeps the copy.
"""

import shutil

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1", "textures.pak": b"standard"})
trees.publish_component("game/2", {"game.bin": b"build 2", "textures.pak": b"standard"}, "game/1")
trees.publish_component("hd/1", {"textures.pak": b"high definition"}, priority=1)
trees.install_components("game/1", "hd/1")
trees.stage_components("game/2")
if not IS_CONTROL:
    shutil.rmtree(OUTPUT / ".rankcast-overridden")
commit = trees.run_offline_command("commit")
verification = trees.verify_tree("game/2", OUTPUT)
report_result(commit.exit_code in (6, 7) or (commit.exit_code == 0 and verification.exit_code == 0),
              f"commit: {commit.format_outcome()}; verify: {verification.format_outcome()}")
