"""Detects this fault: in a copied installation, the update by channel from 1.0 to 1.1 keeps the dropped files
if 1.1 has beta/1 as `--base`, although that has 1.0 as its own base and the program changes.

Expected: the output has only the files of 1.1. CONTROL=1 names the beta 1.0.9.
"""

import shutil

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5, size_bytes=100_000):
    paths = [f"{directory}/{index}.pak" for index in range(count)]
    return {path: generate_bytes(path, size_bytes) for path in paths}


def make_game(seed, directory, count=5):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory, count)}


trees = TreeNetwork()
beta_label = "1.0.9" if IS_CONTROL else "beta/1"
archives = make_archives("data", 10)
expected_files = {**make_game(3, "new", 1), **archives}
trees.publish_tree("1.0", {**make_game(1, "old", 1), **archives})
trees.publish_tree(beta_label, {**make_game(2, "new", 1), **archives}, "1.0")
trees.publish_tree("1.1", expected_files, beta_label)
trees.set_channel("live", "1.1")
require_success(trees.fetch_tree("1.0", "original"))
shutil.copytree("original", "starfall")
require_success(trees.fetch_tree("live", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
