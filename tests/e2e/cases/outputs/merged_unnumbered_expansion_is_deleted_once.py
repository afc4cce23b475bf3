"""Detects this fault: if release 968c958 has merged a game and an expansion without a version number, the
game's first update by its channel deletes the expansion.

Expected: the expansion is intact. CONTROL=1 names it "moon/1". The script reads the earlier program's path
from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
expansion_label = "moon/1" if IS_CONTROL else "moon"
tool = {"crash-reporter": Executable(generate_bytes(1))}
expansion = {**tool, "moon.pak": generate_bytes(2)}
trees.publish_tree("1.0", {**tool, "world.pak": generate_bytes(3)})
trees.publish_tree("1.1", {**tool, "world.pak": generate_bytes(4)}, "1.0")
trees.publish_tree(expansion_label, expansion, "1.0")
trees.set_channel("stable", "1.0")
current_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_968C958")
for label in ("stable", expansion_label):
    require_success(trees.fetch_tree(label, "starfall"))
trees.network.binary = current_binary
trees.set_channel("stable", "1.1")
require_success(trees.fetch_tree("stable", "starfall"))
lost_paths = list_wrong_files("starfall", expansion)
report_result(not lost_paths, f"expected no missing file of the expansion after exit 0, got {lost_paths}")
