"""Detects this fault: an update by name keeps all old files if its `--base` was published again.

The console has 1.0. The studio unpublishes 1.0, publishes a fixed build under that name, and then 1.1 with
`--base` 1.0, which renames the archives.

Expected: the output has only the files of 1.1. CONTROL=1 leaves 1.0 as it is.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(3, "new")
trees.publish_tree("1.0", make_game(1, "old"))
require_success(trees.fetch_tree("1.0", "starfall"))
if not IS_CONTROL:
    trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/1.0"])
    trees.publish_tree("1.0", make_game(2, "old"))
trees.publish_tree("1.1", expected_files, "1.0")
require_success(trees.fetch_tree("1.1", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
