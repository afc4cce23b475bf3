"""Detects this fault: dlc/1 deletes an installed dlc/2, if the two have a common uninstall.exe.

Trigger: dlc/1 has no `--base`. A game update has it as a second `--base`, and is the only `--base` of dlc/2.
The player installs dlc/2 first.

Expected: dlc/2 keeps its archives. With CONTROL=1, the common file is uninstall.txt.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files


def make_archives(directory):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(5)}


def make_game(seed):
    return {"game": Executable(generate_bytes(seed)), **make_archives("data")}


trees = TreeNetwork()
uninstaller = {"uninstall.txt" if IS_CONTROL else "uninstall.exe": b"uninstaller"}
first_files, second_files = ({**make_archives(directory), **uninstaller} for directory in ("moon", "mars"))
trees.publish_tree("game/1", make_game(1))
trees.publish_tree("dlc/1", first_files)
second_game = {**make_game(2), "preview.pak": first_files["moon/0.pak"]}
trees.publish_tree("game/2", second_game, "game/1", ["--base", f"{NAME_PREFIX}/dlc/1"])
trees.publish_tree("dlc/2", second_files, "game/2")
for label in ("game/2", "dlc/2", "dlc/1"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", {**second_game, **first_files, **second_files})
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
