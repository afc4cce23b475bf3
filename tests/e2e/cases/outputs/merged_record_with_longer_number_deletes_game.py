"""Detects this fault: if release 968c958 has merged the game "440/stable" and its
expansion "440-1/stable", whose number has one more field, each fetch of the expansion deletes the game.

Expected: the game is intact. CONTROL=1 numbers the expansion 441. The script reads the earlier program's path
from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
expansion_number = "441" if IS_CONTROL else "440-1"
common_files = {"crash-reporter": Executable(generate_bytes(2))}
game = {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(10)}}
expansion = {**common_files, "dlc/mars.pak": generate_bytes(20)}
for number, files in (("440", game), (expansion_number, expansion)):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.network.binary = get_release_binary("RANKCAST_968C958")
for number in (expansion_number, "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
trees.network.binary = current_binary
require_success(trees.fetch_tree(f"apps/{expansion_number}/stable", "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
