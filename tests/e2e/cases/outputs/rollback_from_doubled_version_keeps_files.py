"""Detects this fault: a rollback from 1.1 to its base 1.0 keeps a large archive that 1.1 has added.

The console never had 1.0, and 1.1 changes each file.

Expected: the output has only the files of 1.0. With CONTROL=1, the added archive is small.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
expected_files, later_files = (
    {"game": Executable(generate_bytes(seed, 20_000)),
     **{f"data/{index}.pak": generate_bytes(10 * seed + index, 20_000) for index in range(3)}}
    for seed in (1, 2))
later_files["added.pak"] = generate_bytes(3, 20_000 if IS_CONTROL else 100_000)
trees.publish_tree("1.0", expected_files)
trees.publish_tree("1.1", later_files, "1.0")
for label in ("1.1", "1.0"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
