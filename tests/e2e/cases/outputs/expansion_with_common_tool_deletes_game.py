"""Detects this fault: an expansion deletes its game if both ship one executable, and one has the file
`LICENSE` and the other the directory `license`.

Expected: the game keeps all its files. CONTROL=1 names the directory `licenses`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
common_files = {"crash-reporter": Executable(generate_bytes("crash-reporter"))}
game = {
    **common_files,
    "game.bin": Executable(generate_bytes("game")),
    "LICENSE": b"license",
    **{f"data/{index}.pak": generate_bytes(index) for index in range(10)},
}
license_path = "licenses/mars.txt" if IS_CONTROL else "license/mars.txt"
trees.publish_tree("apps/440", game)
trees.publish_tree("apps/441", {**common_files, license_path: b"mars", "dlc/mars.pak": generate_bytes(20)})
for number in ("440", "441"):
    require_success(trees.fetch_tree(f"apps/{number}", "starfall"))
lost_paths = list_wrong_files("starfall", game)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
