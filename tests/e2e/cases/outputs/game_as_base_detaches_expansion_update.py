"""Detects this fault: an update of an expansion by name keeps its dropped archives, although it has `--base`.

Version moon/1.0 has the game as `--base`, so moon/1.1 inherits the game's paths as dropped. The game has more
of those than moon/1.0, so `--base` does not connect the two versions.

Expected: the output has only the files of the game and moon/1.1, and nothing is displaced. CONTROL=1
publishes moon/1.0 without `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
game_files = create_game(1, range(8))
expansion_files = create_archives("moon", range(2, 5), "update")
expected_files = {**game_files, **expansion_files}
trees.publish_tree("game/1.0", game_files)
trees.publish_tree("moon/1.0", create_archives("moon", range(3)), None if IS_CONTROL else "game/1.0")
trees.publish_tree("moon/1.1", expansion_files, "moon/1.0")
for label in ("game/1.0", "moon/1.0", "moon/1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
