"""Detects this fault: an update by name from 1.0.1 to 1.1, which both have 1.0 as `--base`, keeps the
archives of 1.0.1.

Both rename the same 4 of 8 archives. The program is an engine's unchanged `.exe` file.

Expected: the output has only the files of 1.1. With CONTROL=1, each version changes the program.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


trees = TreeNetwork()
for label, first_index, base_label in (("1.0", 10, None), ("1.0.1", 20, "1.0"), ("1.1", 30, "1.0")):
    archives = create_archives("data", [*range(4), *range(first_index, first_index + 4)])
    expected_files = {"game.exe": generate_bytes(label if IS_CONTROL else "engine"), **archives}
    trees.publish_tree(label, expected_files, base_label)
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
