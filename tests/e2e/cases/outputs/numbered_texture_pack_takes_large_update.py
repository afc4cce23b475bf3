"""Detects this fault: a fetch of the texture pack "1.0-hd" exits 0 and deletes the game's program and
its other files.

The pack overwrites most paths of the game. Version 1.1 has 1.0 as `--base`, only adds paths, more than
doubles the size, and is fetched once by its name. It replaces the pack's record instead of that of 1.0.

Expected: the game keeps all its files. CONTROL=1 names the pack "hd".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
pack_label = "hd" if IS_CONTROL else "1.0-hd"
expected_files = {**create_game(2, range(8)), "campaign.pak": generate_bytes("campaign", 1_000_000)}
trees.publish_tree("1.0", create_game(1, range(8)))
trees.publish_tree(pack_label, create_archives("data", range(6), "hd"))
trees.publish_tree("1.1", expected_files, "1.0")
trees.set_channel("stable", "1.0")
for label in ("stable", pack_label, "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
trees.set_channel("stable", "1.1")
for label in ("stable", pack_label):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
