"""On Windows, an update beside an open `.rankcast-components` exits 0, but stays recorded as the old version.

Promise: docs/components.md: the game's content returns when the pack is uninstalled, and `installed` lists
the installed versions. docs/platforms.md: an open file gives exit 6 and a rollback.
Trigger: a backup or synchronization program has that file open with FILE_SHARE_READ during the update to 2.0.
Afterwards, the player uninstalls a pack that overrides one file.
Expected: the output has the files of 2.0, and is listed as 2.0. The update may exit 6 and need a repeat. With
CONTROL=1, the program has an unchanged file of the game open. Needs `scripts/cross-build windows-x86_64`.
"""

from harness import report_result, require_success
from installation import OUTPUT
from windows_components import SHARE_READ, WindowsComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files

OLD_FILES = {"game.bin": generate_bytes(1), "textures.pak": generate_bytes(2), "music.pak": generate_bytes(3)}
NEW_FILES = {**OLD_FILES, "game.bin": generate_bytes(4), "textures.pak": generate_bytes(5)}

trees = WindowsComponentNetwork()
trees.publish_component("game/1.0", OLD_FILES)
trees.publish_component("game/2.0", NEW_FILES, "game/1.0")
trees.publish_component("hd/1.0", {"textures.pak": generate_bytes(6)}, priority=1)
trees.install_components("game/1.0", "hd/1.0")

program = trees.start_game(OUTPUT / ("music.pak" if IS_CONTROL else ".rankcast-components"), SHARE_READ)
update = trees.fetch_component("game/2.0")
program.communicate()
if update.exit_code != 0:
    trees.install_components("game/2.0")
require_success(trees.uninstall_component("hd"))
wrong_paths, labels = list_wrong_files(OUTPUT, NEW_FILES), trees.list_installed_labels()
report_result(
    not wrong_paths and labels == ["game/2.0"],
    (
        f"the update exits {update.exit_code}, and the uninstall 0; wrong files: {wrong_paths}; installed:"
        f" {labels}"
    ),
)
