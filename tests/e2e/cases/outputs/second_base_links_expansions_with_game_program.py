"""Detects this fault: dlc/2 deletes dlc/1, although it has only its game as `--base`, if that game update has
dlc/1 as a second `--base`, and both expansions ship the game's program.

Expected: dlc/1 keeps its archives. With CONTROL=1, the game update has one base.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from statements import set_components
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files


def make_archives(directory):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(5)}


def make_program(seed):
    return {"game": Executable(generate_bytes(seed))}


trees = TreeNetwork()
set_components({"dlc/1": "moon", "dlc/2": "mars"})
expected_files = make_archives("moon")
base_arguments = [] if IS_CONTROL else ["--base", f"{NAME_PREFIX}/dlc/1"]
trees.publish_tree("game/1", {**make_program(1), **make_archives("data")})
trees.publish_tree("dlc/1", {**make_program(1), **expected_files}, "game/1")
second_game = {**make_program(2), **make_archives("data"), "preview.pak": expected_files["moon/0.pak"]}
trees.publish_tree("game/2", second_game, "game/1", base_arguments)
trees.publish_tree("dlc/2", {**make_program(2), **make_archives("mars")}, "game/2")
for label in ("game/1", "dlc/1", "game/2", "dlc/2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", expected_files)
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
