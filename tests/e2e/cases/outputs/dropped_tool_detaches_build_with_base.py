"""Detects this fault: an update by name from "build-7" to "build-8", which has it as `--base` and only
drops a tool, keeps that tool. No later version deletes a file of build-7.

Expected: the output has only the files of build-9, and nothing is displaced. With CONTROL=1, build-8 also
changes the game's program.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(3, range(2, 12))
trees.publish_tree("build-7", {**create_game(1, range(12)), "debug-console": Executable(b"tool")})
trees.publish_tree("build-8", create_game(2 if IS_CONTROL else 1, range(12)), "build-7")
trees.publish_tree("build-9", expected_files, "build-8")
for label in ("build-7", "build-8", "build-9"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
