"""Detects this fault: if two versions without `--base` and without a program are installed side by side,
and the second has a directory where the first has a file, each fetch of the first exits 6.

Expected: the rollback exits 0, and installs all files of version 1.0. CONTROL=1 names the directory
"configs".
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
first_version = {"a.pak": generate_bytes(1), "b.pak": generate_bytes(2), "config": b"1"}
directory = "configs" if IS_CONTROL else "config"
trees.publish_tree("1.0", first_version)
trees.publish_tree("1.1", {"a.pak": generate_bytes(1), "c.pak": generate_bytes(3), f"{directory}/main": b"2"})
for label in ("1.0", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
rollback = trees.fetch_tree("1.0", "starfall")
wrong_paths = list_wrong_files("starfall", first_version)
report_result(
    rollback.exit_code == 0 and not wrong_paths,
    f"expected exit 0 and no wrong file, got {rollback.format_outcome()} and {wrong_paths}",
)
