"""Detects this fault: dlc/2 deletes dlc/1, although each has only its game as `--base`, if a game update
between them has dlc/1 as a second `--base` to reuse one of its archives.

Expected: dlc/1 keeps its archives. With CONTROL=1, the game update has one base.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_archives("moon")
trees.publish_tree("game/1", make_game(1, "data"))
trees.publish_tree("dlc/1", expected_files, "game/1")
trees.publish_tree("game/2", {**make_game(2, "data"), "preview.pak": expected_files["moon/0.pak"]}, "game/1",
                   [] if IS_CONTROL else ["--base", f"{NAME_PREFIX}/dlc/1"])
trees.publish_tree("dlc/2", make_archives("mars"), "game/2")
for label in ("game/1", "dlc/1", "game/2", "dlc/2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
