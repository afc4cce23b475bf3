"""Detects this fault: if release 968c958 has merged a game and its expansion, and their versions are not
beside their channels, a fetch of the expansion by its version name deletes the game.

Expected: the game is intact. With CONTROL=1, the current release makes all fetches. The script reads the
earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes(2))}
game = {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(10)}}
for number, files in (("440", game), ("442", {**common_files, "dlc/mars.pak": generate_bytes(20)})):
    trees.publish_tree(f"builds/{number}/1.0", files)
    trees.set_channel(f"channels/{number}", f"builds/{number}/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("442", "440"):
    require_success(trees.fetch_tree(f"channels/{number}", "starfall"))
trees.network.binary = current_binary
for label in ("builds/442/1.0", "channels/442"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
