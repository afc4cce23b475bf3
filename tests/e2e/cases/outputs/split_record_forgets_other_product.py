"""Detects this fault: the fetch that separates two products which release 968c958 has
merged erases the record of the other one, so that an update of the expansion deletes a file that the game
lists.

Expected: the game is intact after the expansion has dropped a common file. With CONTROL=1, the current
release makes all fetches. The script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes(2))}
game = {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(10)}}
for number, files in (("440", game), ("442", {**common_files, "dlc/mars.pak": generate_bytes(20)})):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("442", "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
trees.network.binary = current_binary
for number in ("440", "442"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
lost_paths = list_wrong_files("starfall", game)
require_condition(not lost_paths, f"the game lacks {lost_paths} before the update of the expansion")

trees.publish_tree("apps/442/1.1", {"dlc/mars.pak": generate_bytes(21)})
trees.set_channel("apps/442/stable", "apps/442/1.1")
require_success(trees.fetch_tree("apps/442/stable", "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
