"""Detects this fault: a game's update by name keeps its dropped archives, although it has `--base`, if an
earlier version has moved files to a separate product that is installed.

Version 1.1 moves the campaign to campaign/1. Version 1.2 renames most archives, and keeps its program.

Expected: the output has only the files of 1.2 and the campaign. CONTROL=1 does not install the campaign.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
campaign_files = create_archives("campaign", range(10))
game_files = create_game(2, range(3, 8))
expected_files = {**game_files, **campaign_files}
trees.publish_tree("1.0", {**create_game(1, range(4)), **campaign_files})
trees.publish_tree("1.1", create_game(2, range(4)), "1.0")
trees.publish_tree("campaign/1", campaign_files)
trees.publish_tree("1.2", game_files, "1.1")
for label in ("1.1", "1.2") if IS_CONTROL else ("1.1", "campaign/1", "1.2"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
