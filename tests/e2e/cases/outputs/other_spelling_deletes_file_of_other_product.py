"""Detects this fault: on exFAT, an expansion's update deletes a file of the game that both have listed in
different case.

Expected: the game's file stays. CONTROL=1 spells the path alike in both products.
"""

import os

from harness import report_result, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
game = {
    "game.bin": Executable(generate_bytes(1)),
    "Data/Shared.dll": generate_bytes(2),
    "Data/World.pak": generate_bytes(3),
}
shared_path = "Data/Shared.dll" if os.environ.get("CONTROL") else "data/shared.dll"
trees.publish_tree("game/1", game)
trees.publish_tree("expansion/1", {shared_path: generate_bytes(2), "moon.pak": generate_bytes(4)})
trees.publish_tree("expansion/2", {"moon.pak": generate_bytes(5)}, "expansion/1")
volume = Volume("exfat", "card", 64 << 20)
output = volume.directory / "starfall"
for label in ("game/1", "expansion/1"):
    require_success(trees.fetch_tree(label, output))
require_success(trees.verify_tree("game/1", output))

fetch = trees.fetch_tree("expansion/2", output)
volume.unmount_image()
volume.mount_image()  # FUSE caches each spelling separately.
lost_files = list_wrong_files(output, game)
volume.unmount_image()
report_result(
    not lost_files,
    f"expected 0 files of the game to be deleted, got {lost_files} and {fetch.format_outcome()}",
)
