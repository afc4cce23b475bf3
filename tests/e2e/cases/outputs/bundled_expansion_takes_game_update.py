"""Detects this fault: a fetch of the expansion "1.0-moon" exits 0 and deletes the archives that version 1.1
of its game has added.

The expansion patches the game's program. Version 1.1 has 1.0 as `--base` and includes the expansion's
archives, so it replaces the expansion's record instead of that of 1.0.

Expected: 1.1 keeps all its files. CONTROL=1 names the expansion "moon".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expansion_label = "moon" if IS_CONTROL else "1.0-moon"
expansion_archives = create_archives("moon", range(8))
expected_files = {**create_game(3, range(1, 5)), **expansion_archives}
trees.publish_tree("1.0", create_game(1, range(3)))
trees.publish_tree(expansion_label, {**create_game(2, []), **expansion_archives})
trees.publish_tree("1.1", {**expected_files, "world.pak": generate_bytes("world", 1_000_000)}, "1.0")
for label in ("1.0", expansion_label, "1.1", expansion_label):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
