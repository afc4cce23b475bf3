"""Detects this fault: an update from a hotfix keeps all old files if the new version has a beta as `--base`.

Both 1.0.1 and beta/1 have 1.0 as `--base`, and 1.1 has beta/1, which renames the archives.

Expected: the output has only the files of 1.1. CONTROL=1 names the beta 1.0.90.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
beta_label = "1.0.90" if IS_CONTROL else "beta/1"
expected_files = make_game(4, "new")
trees.publish_tree("1.0", make_game(1, "old"))
trees.publish_tree("1.0.1", make_game(2, "old"), "1.0")
trees.publish_tree(beta_label, make_game(3, "new"), "1.0")
trees.publish_tree("1.1", expected_files, beta_label)
for label in ("1.0.1", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
