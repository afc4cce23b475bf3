"""Detects this fault: in an output without its state directory, an expansion that changes the program deletes
its `--base`, if release 3e2d03f has published it.

Expected: the game keeps its archives. CONTROL=1 publishes with the current program. The script reads the
earlier program's path from RANKCAST_3E2D03F.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes, write_tree


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(1, "data")
new_binary = trees.network.binary
trees.network.binary = new_binary if IS_CONTROL else get_release_binary("RANKCAST_3E2D03F")
trees.publish_tree("game/1", expected_files)
trees.publish_tree("moon/1", make_game(2, "moon"), "game/1")
trees.network.binary = new_binary
write_tree("starfall", expected_files)
require_success(trees.fetch_tree("moon/1", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
