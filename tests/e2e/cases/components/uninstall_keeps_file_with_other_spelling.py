"""On a file system that ignores case, `uninstall` exits 0 and leaves the pack's bytes in place of the game's
file.

The game lists `data/textures.pak`, and the pack `Data/textures.pak`, which displaces it. The uninstall keeps
the file because the game lists another spelling, but its check for displaced entries compares exact paths.

Promise: "its `uninstall` exits 7 until the other one has been fetched again" (docs/components.md).
Expected: exit 7, or the game's file. With CONTROL=1, both spell the directory alike.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import list_wrong_files

trees = ComponentNetwork()
files = {"game.bin": b"game", "data/textures.pak": b"standard"}
trees.publish_component("game/1", files)
trees.publish_component(
    "hd/1", {f"{'data' if IS_CONTROL else 'Data'}/textures.pak": b"high definition"}, priority=1
)
volume = Volume("exfat", OUTPUT.parent, 50 << 20)
trees.install_components("game/1", "hd/1")
uninstall = trees.uninstall_component("hd")
volume.unmount_image()  # FUSE caches each spelling separately.
volume.mount_image()
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(
    uninstall.exit_code == 7 or (uninstall.exit_code == 0 and not wrong_paths),
    f"expected exit 7 or the game's files, got {uninstall.format_outcome()} and wrong files {wrong_paths}",
)
