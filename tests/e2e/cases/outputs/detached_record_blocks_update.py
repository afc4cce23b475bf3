"""Detects this fault: after a fetch of the expansion has separated a record that
release 968c958 has merged, every update of the game by its channel exits 6, if the new version has a file
where the old one has a directory.

Expected: exit 0, because `--base` connects two names that differ only in the last number. With CONTROL=1, the
current release makes all fetches. The script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes(2))}
program_files = {**common_files, "bin/game": Executable(generate_bytes("game"))}
game = {**program_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(3)}}
for number, files in (("440", game), ("442", {**common_files, "dlc/mars.pak": generate_bytes(20)})):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("442", "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
trees.network.binary = current_binary
require_success(trees.fetch_tree("apps/442/stable", "starfall"))
trees.publish_tree("apps/440/1.1", {**program_files, "data": generate_bytes(30)}, "apps/440/1.0")
trees.set_channel("apps/440/stable", "apps/440/1.1")
for _ in range(2):
    update = trees.fetch_tree("apps/440/stable", "starfall")
report_result(update.exit_code == 0, f"expected exit 0, got {update.format_outcome()}")
