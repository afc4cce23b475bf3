"""The first game update after the upgrade from 0.4.0 replaces the file of a pack of higher priority, and
exits 0.

Both versions have statements, as the manual requires before the upgrade, but the client of 0.4.0 has recorded
none. The update identifies only the game's record, and displaces the pack's file as one that "no installed
version has listed". Set RANKCAST_342685E3 to the `rankcast` of 0.4.0.

Promise: "the highest priority supplies it, whatever the order of the fetches. This holds for regular files in
versions with a statement" (docs/components.md).
Expected: the pack's file stays. With CONTROL=1, the current client installs both.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, get_release_binary
from tree_network import list_wrong_files

trees = ComponentNetwork()
pack = {"textures.pak": b"high definition", "hd.ini": b"enabled"}
trees.publish_component("game/1", {"game.bin": b"build 1", "textures.pak": b"standard"})
trees.publish_component("game/2", {"game.bin": b"build 2", "textures.pak": b"standard"}, "game/1")
trees.publish_component("hd/1", pack, priority=1)
current_binary = trees.network.binary
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_342685E3")
trees.install_components("game/1", "hd/1")
trees.network.binary = current_binary
fetch = require_success(trees.fetch_component("game/2"))
wrong_paths = list_wrong_files(OUTPUT, pack)
report_result(
    not wrong_paths, f"expected the pack's files, got wrong files {wrong_paths}; {fetch.format_outcome()}"
)
