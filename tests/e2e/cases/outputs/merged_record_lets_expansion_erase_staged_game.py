"""Detects this fault: if release 968c958 has merged a game and its expansion, `--stage` of the expansion
erases the staged update of the game.

Expected: `commit` installs the game's update. With CONTROL=1, the current release makes all fetches. The
script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from outputs import run_output_command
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
game["data/0.pak"] = generate_bytes(30)
trees.publish_tree("apps/440/1.1", game, "apps/440/1.0")
trees.set_channel("apps/440/stable", "apps/440/1.1")
require_success(trees.fetch_tree("apps/440/stable", "starfall", ["--stage"]))
stage = trees.fetch_tree("apps/442/stable", "starfall", ["--stage"])
require_success(run_output_command(trees, "commit", "starfall"))
wrong_paths = list_wrong_files("starfall", game)
report_result(
    not wrong_paths,
    f"expected no wrong file of the game, got {wrong_paths}; expansion: {stage.format_outcome()}",
)
