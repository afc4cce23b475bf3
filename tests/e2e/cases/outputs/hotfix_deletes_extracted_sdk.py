"""Detects this fault: a fetch of 1.1-hotfix replaces 1.1-sdk, and not the installed game 1.1.

The SDK has no `--base`, and holds the files that 1.1 has dropped. It shares a tool with the game.

Expected: the SDK keeps its files. With CONTROL=1, the hotfix is named 1.1.1.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
tool = {"crash-reporter": Executable(generate_bytes(1))}
hotfix_label = "1.1.1" if IS_CONTROL else "1.1-hotfix"
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(6)}
expansion = {**tool, **{f"sdk/{index}.pak": generate_bytes(20 + index) for index in range(4)}}
trees.publish_tree("1.0", {"game": Executable(generate_bytes(3)), **expansion, **archives})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(4)), **tool, **archives}, "1.0")
trees.publish_tree("1.1-sdk", expansion)
trees.publish_tree(hotfix_label, {"game": Executable(generate_bytes(5)), **tool, **archives}, "1.1")
for label in ("1.1", "1.1-sdk", hotfix_label):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expansion) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of the SDK after exit 0, got {lost_paths}")
