"""`commit` replaces the link to a moved directory with an empty directory, so a pack's files and a save leave
the game.

Game 2 adds `content/`, and is staged. A pack that also lists `content/` is then installed, and the player
moves the directory behind a link. The staged plan knows no such link, and displaces it.

Promise: docs/guarantees.md and docs/updates.md ("A directory that the player has moved behind a link: it is
updated through the link"; any other file "is left alone").
Expected: the pack's file and the save stay at their paths, whether `commit` exits 0 or 6. CONTROL=1 stages
the game after the move.
"""

import shutil
from pathlib import Path

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import list_wrong_files

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1"})
trees.publish_component("game/2", {"game.bin": b"build 2", "content/index.dat": b"index"}, "game/1")
trees.publish_component("moon/1", {"content/moon.pak": b"moon"})
trees.install_components("game/1")
if not IS_CONTROL:
    trees.stage_components("game/2")
trees.install_components("moon/1")
(OUTPUT / "content/moon.sav").write_bytes(b"save")
shutil.move(OUTPUT / "content", "moved")
(OUTPUT / "content").symlink_to(Path("moved").absolute())
if IS_CONTROL:
    trees.stage_components("game/2")
commit = trees.run_offline_command("commit")
missing_paths = list_wrong_files(OUTPUT, {"content/moon.pak": b"moon", "content/moon.sav": b"save"})
report_result(
    not missing_paths, f"expected no missing file, got {missing_paths}; commit: exit {commit.exit_code}"
)
