"""Detects this fault: 1.0, which has 0.9 as `--base` and adds the first program, is installed beside 0.9.
No later version deletes a file of 0.9.

Version 0.9 has only the archives, for installation before the release. Every fetch is by name.

Expected: the output has only the files of 1.1, and nothing is displaced. With CONTROL=1, 0.9 has a program.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(2, range(2, 10))
trees.publish_tree("0.9", create_game(0, range(8)) if IS_CONTROL else create_archives("data", range(8)))
trees.publish_tree("1.0", {**create_game(1, range(8)), **create_archives("data", [7], "final")}, "0.9")
trees.publish_tree("1.1", expected_files, "1.0")
for label in ("0.9", "1.0", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
