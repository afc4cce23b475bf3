"""Detects this fault: an expansion deletes its game if one has the file `LICENSE` and the other the
directory `license`.

Expected: the game keeps all its files. CONTROL=1 names the directory `licenses`.
"""

import os

from harness import report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
game = {
    "game.bin": Executable(generate_bytes(1)),
    "LICENSE": b"Starfall license\n",
    **{f"data/{index}.pak": generate_bytes(10 + index) for index in range(10)},
}
license_directory = "licenses" if os.environ.get("CONTROL") else "license"
trees.publish_tree("apps/440", game)
trees.publish_tree(
    "apps/441", {"dlc/moon.pak": generate_bytes(2), f"{license_directory}/moon.txt": b"Moon\n"}
)
require_success(trees.fetch_tree("apps/440", "starfall"))
require_success(trees.fetch_tree("apps/441", "starfall"))

lost_paths = list_wrong_files("starfall", game)
report_result(
    not lost_paths, f"expected 0 of the game's {len(game)} files to be deleted, got {len(lost_paths)}"
)
