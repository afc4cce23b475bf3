"""Detects this fault: in an output without its state directory, moon/2 deletes its game, the base of moon/1,
once the studio has unpublished moon/1. The expansion changes the game's program.

Expected: the game keeps its archives. CONTROL=1 leaves moon/1 published.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, write_tree


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(1, "data")
trees.publish_tree("game/1", expected_files)
trees.publish_tree("moon/1", make_game(2, "moon"), "game/1")
trees.publish_tree("moon/2", make_game(3, "moon"), "moon/1")
if not IS_CONTROL:
    trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/moon/1"])
write_tree("starfall", expected_files)
require_success(trees.fetch_tree("moon/2", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
