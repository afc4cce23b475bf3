"""Detects this fault: a fetch of patch/2 exits 0 and deletes the archives of the game that it does not patch.

It has the installed patch/1 as `--base`, and replaces the program and 6 of 10 archives. Both records match,
and that of the game wins because it has more common paths.

Expected: the game keeps all its files. With CONTROL=1, patch/2 replaces 4 archives.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(1, range(10))
first_patch = {**create_game(2, []), **create_archives("data", range(2), "patch"), "notes-1.txt": b"notes"}
second_patch = {**create_game(3, []), **create_archives("data", range(4 if IS_CONTROL else 6), "patch")}
trees.publish_tree("game/1.0", expected_files)
trees.publish_tree("patch/1", first_patch)
trees.publish_tree("patch/2", second_patch, "patch/1")
for label in ("game/1.0", "patch/1", "patch/2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
