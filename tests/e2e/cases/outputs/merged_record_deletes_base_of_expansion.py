"""Detects this fault: if release 968c958 has merged a game and an expansion that has
the game as `--base`, each fetch of the expansion still deletes the game.

Expected: the game is intact, because "only the table applies", and the names of the two versions are
unrelated. With CONTROL=1, the current release makes all fetches. The script reads the earlier program's path
from RANKCAST_968C958.
"""

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"license.txt": b"license"}
game = {
    **common_files,
    "bin/game": Executable(generate_bytes("game")),
    **{f"data/{index}.pak": generate_bytes(index) for index in range(10)},
}
trees.publish_tree("apps/440/1.0", game)
trees.publish_tree("apps/442/1.0", {**common_files, "dlc/mars.pak": generate_bytes(20)}, "apps/440/1.0")
for number in ("440", "442"):
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("440", "442", "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
require_condition(not list_wrong_files("starfall", game), "the game is incomplete before the last fetch")
trees.network.binary = current_binary
require_success(trees.fetch_tree("apps/442/stable", "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
