"""Detects this fault: a fetch of the patch 1.0.1, which has only the files that it changes, exits 0 and
deletes the game's archives.

Version 1.1 has 1.0 as `--base`, drops an archive that the patch also has, and is fetched once by its name. It
replaces the patch's record instead of that of 1.0, although that is its base.

Expected: the game keeps all its files. CONTROL=1 fetches 1.1 only by the channel.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(3, range(1, 9))
trees.publish_tree("1.0", create_game(1, range(8)))
trees.publish_tree("1.0.1", {"game": Executable(generate_bytes(2)), **create_archives("data", [0], "patch")})
trees.publish_tree("1.1", expected_files, "1.0")
trees.set_channel("stable", "1.0")
for label in ("stable", "1.0.1", "1.1")[:2 if IS_CONTROL else 3]:
    require_success(trees.fetch_tree(label, "starfall"))
trees.set_channel("stable", "1.1")
for label in ("stable", "1.0.1"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
