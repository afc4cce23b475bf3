"""Detects this fault: in an output without its state directory, an update by channel keeps the files that it
has dropped, if the builds are named by commit hashes.

Expected: the output has only the files of the second build. CONTROL=1 numbers the builds.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes, write_tree


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
labels = ("builds/1", "builds/2") if IS_CONTROL else ("builds/a1f3c", "builds/9e07d")
expected_files = make_game(2, "new")
trees.publish_tree(labels[0], make_game(1, "old"))
trees.publish_tree(labels[1], expected_files, labels[0])
trees.set_channel("stable", labels[1])
write_tree("starfall", make_game(1, "old"))
require_success(trees.fetch_tree("stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
