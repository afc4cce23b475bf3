"""The first update of an expansion that another downloader has installed deletes a file of the game.

The game and expansion 1 both list `engine.dll`, and expansion 2 drops it. The fetch identifies expansion 1 by
its hashes. The game has no record yet, so nothing protects the file. The fetch exits 0 without a warning.

Promise: a file is deleted only if "no version that is installed afterwards lists it" (docs/components.md).
Expected: the game keeps its files, or the fetch reports the file. With CONTROL=1, the game is fetched first.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files, write_tree

trees = ComponentNetwork()
game = {"game.bin": generate_bytes(1), "engine.dll": generate_bytes(2)}
expansion = {"moon.pak": generate_bytes(3), "engine.dll": game["engine.dll"]}
trees.publish_component("game/1", game)
trees.publish_component("moon/1", expansion)
trees.publish_component("moon/2", {"moon.pak": generate_bytes(4)}, "moon/1")
write_tree(OUTPUT, {**game, **expansion})
if IS_CONTROL:
    trees.install_components("game/1")
fetch = require_success(trees.fetch_component("moon/2"))
wrong_paths = list_wrong_files(OUTPUT, game)
report_result(not wrong_paths or "engine.dll" in fetch.stderr,
              f"expected the game's files, got missing files {wrong_paths}; fetch: {fetch.format_outcome()}")
