"""Detects this fault: if release 968c958 has merged "game-7" and its expansion "moon-3", fetches by their two
channels delete each other's files for good.

Expected: after two fetches of each channel, both are complete. With CONTROL=1, the current release makes all
fetches. The script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
set_components({"moon-3": "moon"})
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes("tool"))}
game = {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(8)}}
game["game"] = Executable(generate_bytes("game"))
expansion = {**common_files, "dlc/moon.pak": generate_bytes("moon")}
trees.publish_tree("game-7", game)
trees.publish_tree("moon-3", expansion, "game-7")
trees.set_channel("game-stable", "game-7")
trees.set_channel("moon-stable", "moon-3")
earlier_binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for binary in (earlier_binary, current_binary, current_binary):
    trees.network.binary = binary
    for label in ("game-stable", "moon-stable"):
        require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", {**game, **expansion})
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
