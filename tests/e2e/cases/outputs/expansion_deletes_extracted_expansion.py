"""Detects this fault: a fetch of dlc/2 deletes dlc/1, which has the maps that the game has dropped.

Version 1.1 drops the maps of 1.0, and dlc/2 has 1.1 as `--base`. The two expansions have no common path.

Expected: dlc/1 keeps its files. With CONTROL=1, its maps have other bytes than those of 1.0.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(6)}
maps = {f"classic/{index}.pak": generate_bytes(20 + index) for index in range(3)}
expansion = {path: data[::-1] for path, data in maps.items()} if IS_CONTROL else maps
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1)), **archives, **maps})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(2)), **archives}, "1.0")
trees.publish_tree("dlc/1", expansion)
trees.publish_tree("dlc/2", {f"moon/{index}.pak": generate_bytes(30 + index) for index in range(3)}, "1.1")
for label in ("1.1", "dlc/1", "dlc/2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expansion) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of dlc/1 after exit 0, got {lost_paths}")
