"""Detects this fault: an update or rollback by name between stable/1.0 and beta/1.1, which has it as
`--base`, keeps the dropped files, although it changes the program and shares most paths and bytes.

Expected: the output has only the files of the last version. CONTROL=1 names it stable/1.1.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5, size_bytes=100_000):
    paths = [f"{directory}/{index}.pak" for index in range(count)]
    return {path: generate_bytes(path, size_bytes) for path in paths}


def make_game(seed, directory, count=5):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory, count)}


trees = TreeNetwork()
set_components({"1.0": "game", "1.1": "game"})
label = "stable/1.1" if IS_CONTROL else "beta/1.1"
expected_files = {**make_game(2, "new", 2), **make_archives("data", 4)}
trees.publish_tree("stable/1.0", {**make_game(1, "old", 2), **make_archives("data", 4)})
trees.publish_tree(label, expected_files, "stable/1.0")
for fetched_label in ("stable/1.0", label):
    require_success(trees.fetch_tree(fetched_label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
