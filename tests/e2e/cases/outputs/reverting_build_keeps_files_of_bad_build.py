"""Detects this fault: build-9, which reverts build-8, keeps the files that build-8 has added.

Both have build-7 as `--base`. In build-8, new archives replace most of those of build-7.

Expected: the output has only the files of build-9. With CONTROL=1, the names are 7, 8 and 9.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
prefix = "" if IS_CONTROL else "build-"
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(6)}
new_archives = {f"new/{index}.pak": generate_bytes(20 + index) for index in range(3)}
expected_files = {"game": Executable(generate_bytes(3)), **archives}
trees.publish_tree(f"{prefix}7", {"game": Executable(generate_bytes(1)), **archives})
trees.publish_tree(f"{prefix}8", {"game": Executable(generate_bytes(2)), **new_archives}, f"{prefix}7")
trees.publish_tree(f"{prefix}9", expected_files, f"{prefix}7")
for number in (7, 8, 9):
    require_success(trees.fetch_tree(f"{prefix}{number}", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
