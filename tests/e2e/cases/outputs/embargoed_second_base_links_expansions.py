"""Detects this fault: dlc/2 deletes dlc/1, although it has only its game as `--base`, if that game update has
dlc/1 as a second `--base` and one of these holds.

"embargo": the update is still under embargo when dlc/2 is published, which therefore inherits its bases.
"large": the update reuses more bytes of dlc/1 than of the previous game, so that delta is the smaller one.

Expected: dlc/1 keeps its archives. With CONTROL=1, the game update has one base.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from statements import set_components
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed):
    return {"game": Executable(generate_bytes(seed)), **make_archives("data")}


trees = TreeNetwork()
set_components({"dlc/1": "moon", "dlc/2": "mars"})
lost_counts = {}
for variant, archive_count, reused_count in (("embargo", 5, 1), ("large", 20, 7)):
    expected_files = make_archives("moon", archive_count)
    previews = {f"preview/{index}.pak": expected_files[f"moon/{index}.pak"] for index in range(reused_count)}
    embargo_arguments = ["--embargo"] if variant == "embargo" else []
    base_arguments = [] if IS_CONTROL else ["--base", f"{NAME_PREFIX}/{variant}/dlc/1"]
    trees.publish_tree(f"{variant}/game/1", make_game(1))
    trees.publish_tree(f"{variant}/dlc/1", expected_files, f"{variant}/game/1")
    trees.publish_tree(f"{variant}/game/2", {**make_game(2), **previews}, f"{variant}/game/1",
                       [*base_arguments, *embargo_arguments])
    trees.publish_tree(f"{variant}/dlc/2", make_archives("mars"), f"{variant}/game/2", embargo_arguments)
    for label in ("game/2", "dlc/2") if embargo_arguments else ():
        trees.run_publisher_command("release", [f"{NAME_PREFIX}/{variant}/{label}"])
    for label in ("game/1", "dlc/1", "game/2", "dlc/2"):
        require_success(trees.fetch_tree(f"{variant}/{label}", variant))
    lost_counts[variant] = len(list_wrong_files(variant, expected_files))
report_result(not any(lost_counts.values()), f"expected no missing file after exit 0, got {lost_counts}")
