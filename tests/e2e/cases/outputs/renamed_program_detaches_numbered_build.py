"""Detects this fault: an update from build-7 to build-8 with `--base` keeps a program that it has renamed.

Expected: the output has only the files of build-8. With CONTROL=1, the names are 7 and 8.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
old_label, new_label = ("7", "8") if IS_CONTROL else ("build-7", "build-8")
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(8)}
expected_files = {"starfall": Executable(generate_bytes(2)), **archives}
trees.publish_tree(old_label, {"game": Executable(generate_bytes(1)), **archives})
trees.publish_tree(new_label, expected_files, old_label)
for label in (old_label, new_label):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
