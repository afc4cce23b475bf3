"""Detects this fault: the expansion "1.0-moon" deletes its Windows game "1.0", which is its `--base`, if both
have the same uninstaller.

Expected: the game is intact. CONTROL=1 leaves the uninstaller out of the expansion.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
uninstaller = {"unins000.exe": generate_bytes("uninstaller", 5_000)}
game = {f"data/{index}.pak": generate_bytes(index) for index in range(8)}
game.update({"game.exe": generate_bytes("game"), **uninstaller})
expansion = {"dlc/moon.pak": generate_bytes("moon"), **({} if IS_CONTROL else uninstaller)}
trees.publish_tree("1.0", game)
trees.publish_tree("1.0-moon", expansion, "1.0")
for label in ("1.0", "1.0-moon"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
