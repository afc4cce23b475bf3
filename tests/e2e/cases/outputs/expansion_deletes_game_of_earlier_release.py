"""Detects this fault: the first fetch of an expansion deletes the game, if release 3e2d03f has installed
that game.

Expected: the game keeps every file that the expansion does not list. CONTROL=1 installs the game with
this release. RANKCAST_3E2D03F is the path of the earlier `rankcast`.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary, earlier_binary = trees.network.binary, Path(os.environ.get("RANKCAST_3E2D03F", ""))
require_condition(earlier_binary.is_file(), "RANKCAST_3E2D03F must be the path of the earlier rankcast")
game = {
    "game.bin": Executable(generate_bytes(1)),
    "LICENSE.txt": b"All rights reserved.\n",
    "data/textures.pak": generate_bytes(2, 3_000_000),
    **{f"maps/{index}.map": generate_bytes(10 + index) for index in range(10)},
}
expansions = {
    "moon-pack": {"LICENSE.txt": game["LICENSE.txt"], "maps/moon.map": generate_bytes(3)},
    "hd-pack": {"game.bin": Executable(generate_bytes(4)), "data/textures.pak": generate_bytes(5, 3_000_000)},
}
trees.publish_tree("game/1", {**game, "maps/moon.map": generate_bytes(6)})
trees.publish_tree("game/2", game, "game/1")

lost_counts = {}
for label, expansion in expansions.items():
    trees.publish_tree(label, expansion)
    output = Path(f"starfall-{label}")
    trees.network.binary = current_binary if os.environ.get("CONTROL") else earlier_binary
    require_success(trees.fetch_tree("game/2", output))
    trees.network.binary = current_binary
    fetch = trees.fetch_tree(label, output)
    lost_files = [path for path in list_wrong_files(output, game) if path not in expansion]
    print(f"{label}: exit {fetch.exit_code}; deleted files of the game: {lost_files}")
    lost_counts[label] = len(lost_files)
report_result(
    not any(lost_counts.values()),
    f"expected 0 of the game's {len(game)} files to be deleted, got {lost_counts}",
)
