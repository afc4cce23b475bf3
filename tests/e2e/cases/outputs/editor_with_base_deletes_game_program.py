"""Detects this fault: a fetch of "1.0-editor" exits 0 and deletes the program of the game 1.0.

The editor has its own program and the game's archives, and has the game as `--base` to reuse their data.

Expected: the game keeps all its files. CONTROL=1 publishes the editor without `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(1, range(8))
editor_files = {"editor": Executable(generate_bytes(2)), **create_archives("data", range(8))}
trees.publish_tree("1.0", expected_files)
trees.publish_tree("1.0-editor", editor_files, None if IS_CONTROL else "1.0")
trees.set_channel("stable", "1.0")
for label in ("stable", "1.0-editor"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
