"""Detects this fault: if release 968c958 has merged a game and its expansion, a fetch
of the expansion by its version name, or by another channel, still deletes the game.

Expected: the game is intact, because for such a record "only the table applies". CONTROL=1 fetches the
channel that release 968c958 has fetched. The script reads that program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes(2))}
game = {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(10)}}
for number, files in (("440", game), ("442", {**common_files, "dlc/mars.pak": generate_bytes(20)})):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.set_channel("apps/442/beta", "apps/442/1.0")
lost_counts = {}
for label in ("1.0", "beta"):
    output = f"starfall-{label}"
    trees.network.binary = get_release_binary("RANKCAST_968C958")
    for number in ("442", "440"):
        require_success(trees.fetch_tree(f"apps/{number}/stable", output))
    trees.network.binary = current_binary
    require_success(trees.fetch_tree(f"apps/442/{'stable' if IS_CONTROL else label}", output))
    lost_counts[label] = len(list_wrong_files(output, game))
report_result(not any(lost_counts.values()), f"expected 0 missing files of the game, got {lost_counts}")
