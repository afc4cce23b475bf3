"""Detects this fault: a fetch of the expansion dlc/1002, which has the game as `--base`, deletes the files
of the texture pack dlc/1001, with which it has no common path.

The pack overwrites three archives of the game and adds two. The expansion's index lists the game's paths as
dropped, which counts as a `--base` between the two.

Expected: the pack keeps its files. CONTROL=1 publishes the expansion without `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = {**create_archives("data", range(3), "hd"), **create_archives("hd", range(2))}
trees.publish_tree("1.0", create_game(1, range(8)))
trees.publish_tree("dlc/1001", expected_files)
trees.publish_tree("dlc/1002", create_archives("moon", range(3)), None if IS_CONTROL else "1.0")
for label in ("1.0", "dlc/1001", "dlc/1002"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
