"""After the restore of a backup, a fetch and `verify` exit 0 for a language pack whose file is not installed.

The backup predates a pack of higher priority, but `OUTPUT.rankcast` keeps that pack's record. The language
pack's file therefore goes to `.rankcast-overridden`, and the path keeps the game's bytes, which have the
lowest priority.

Promise: "a copied or restored directory with a statement updates like the original" (docs/components.md).
Expected: the language pack's file is at its path, or the fetch fails. CONTROL=1 never installs the other
pack.
"""

import shutil

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import list_wrong_files

trees = ComponentNetwork()
files = {"menu.pak": b"french menu"}
trees.publish_component("game/1", {"game.bin": b"game", "menu.pak": b"english menu"})
trees.publish_component("french/1", files, priority=1)
trees.publish_component("hd/1", {"menu.pak": b"high definition menu"}, priority=2)
trees.install_components("game/1")
shutil.copytree(OUTPUT, "backup")
if not IS_CONTROL:
    trees.install_components("hd/1")
shutil.rmtree(OUTPUT)
shutil.copytree("backup", OUTPUT)
fetch = trees.fetch_component("french/1")
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(
    fetch.exit_code in (6, 7) or (fetch.exit_code == 0 and not wrong_paths),
    (
        f"expected the pack's file, got exit {fetch.exit_code}, wrong files {wrong_paths} and verify exit "
        f"{trees.verify_tree('french/1', OUTPUT).exit_code}"
    ),
)
