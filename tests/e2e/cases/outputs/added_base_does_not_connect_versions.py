"""Detects this fault: an update by name keeps all old files, although the studio has published 1.1 again with
the `--base` that it had forgotten.

Expected: the output has only the files of 1.1. CONTROL=1 omits the first publish of 1.1.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(2, "new")
trees.publish_tree("1.0", make_game(1, "old"))
if not IS_CONTROL:
    trees.publish_tree("1.1", expected_files)
trees.publish_tree("1.1", expected_files, "1.0")
for label in ("1.0", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
