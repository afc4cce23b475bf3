"""Detects this fault: a fetch of "1.0-hotfix", which has only the files that it changes, exits 0 and deletes
over 90% of the bytes of the game 1.0.0.

Its number counts as lower, and it has a changed program and most paths, so it counts as a rollback.

Expected: the game keeps all its files. CONTROL=1 names it "1.0.0-hotfix".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
hotfix_label = "1.0.0-hotfix" if IS_CONTROL else "1.0-hotfix"
expected_files = {**create_game(1, range(4)), "world.pak": generate_bytes("world", 4_000_000)}
trees.publish_tree("1.0.0", expected_files)
trees.publish_tree(hotfix_label, {**create_game(2, []), **create_archives("data", range(3), "hotfix")})
trees.set_channel("stable", "1.0.0")
for label in ("stable", hotfix_label):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
