"""Detects this fault: in an output without its state directory, the update of an installed expansion deletes
its game, if the expansion has twice the game's bytes, changes its program and has it as an indirect base.

Expected: the game keeps its archives. CONTROL=1 makes the expansion as large as the game.
"""

import shutil

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(1, "data")
archives = make_archives("moon", 5 if IS_CONTROL else 10)
trees.publish_tree("game/1", expected_files)
trees.publish_tree("moon/1", {"game": Executable(generate_bytes(2)), **archives}, "game/1")
trees.publish_tree("moon/2", {"game": Executable(generate_bytes(3)), **archives}, "moon/1")
for label in ("game/1", "moon/1"):
    require_success(trees.fetch_tree(label, "original"))
shutil.copytree("original", "starfall")
require_success(trees.fetch_tree("moon/2", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
