"""No command can update the game or uninstall a pack, once the pack's link has replaced an empty directory of
the game.

Each fetch of the game exits 6, because `mods` is "a link to a directory, and no installed version has listed
it". `uninstall` of the pack exits 7, and asks for a fetch of the game first.

Promise: a fetch exits 6 if it needs another component's directory; otherwise "the fetched version displaces
the other one's entry", and the uninstall works after that fetch (docs/components.md).
Expected: the pack is refused, or the game updates and the pack uninstalls. With CONTROL=1, the link has
another name.
"""

from harness import report_result
from installation import ComponentNetwork
from operations import IS_CONTROL
from tree_network import SymbolicLink

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1"}, empty_directories=["mods"])
trees.publish_component("game/2", {"game.bin": b"build 2"}, "game/1", empty_directories=["mods"])
trees.publish_component(
    "hd/1", {"hd/textures.pak": b"hd", "hd-mods" if IS_CONTROL else "mods": SymbolicLink("hd")}
)
trees.install_components("game/1")
trees.fetch_component("hd/1")
commands = []
for _ in range(2):
    commands += [trees.fetch_component("game/2"), trees.uninstall_component("hd")]
labels = trees.list_installed_labels()
report_result(
    labels == ["game/2"],
    f"expected ['game/2'], got {labels}; " + "; ".join(command.format_outcome() for command in commands[-2:]),
)
