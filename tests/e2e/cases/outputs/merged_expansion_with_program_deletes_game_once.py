"""Detects this fault: if release 968c958 has merged a game with an expansion that changes its program and has
no version number, the expansion's first update by its channel deletes the game.

Expected: the game keeps its archive. CONTROL=1 numbers the expansion's versions. The script reads the earlier
program's path from RANKCAST_968C958.
"""

from pathlib import Path

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
set_components({"moon-alpha": "moon", "moon-beta": "moon"})
labels = ("moon/1", "moon/2") if IS_CONTROL else ("moon-alpha", "moon-beta")
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)})
for label in labels:
    trees.publish_tree(label, {"game": Executable(generate_bytes(label)), "moon.pak": b"moon"}, "1.0")
trees.set_channel("moon-stable", labels[0])
new_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_968C958")
for label in ("moon-stable", "1.0"):
    require_success(trees.fetch_tree(label, "starfall"))
trees.network.binary = new_binary
trees.set_channel("moon-stable", labels[1])
require_success(trees.fetch_tree("moon-stable", "starfall"))
has_archive = Path("starfall/world.pak").exists()
report_result(has_archive, f"expected the game's archive to exist after exit 0, got {has_archive}")
