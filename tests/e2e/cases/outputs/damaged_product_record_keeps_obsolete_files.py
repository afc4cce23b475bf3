"""Detects this fault: after one bit of OUTPUT.rankcast/products flips, a rollback exits 0 and keeps the
newer version's files for good.

Expected: no file of version 2 remains. CONTROL=1 leaves the record intact.
"""

import os
from pathlib import Path

from harness import flip_bit, report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "plugins/broken.so": generate_bytes(3)}, "1")
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", "starfall"))
if not os.environ.get("CONTROL"):
    flip_bit(Path("starfall.rankcast/products"), 20)
trees.set_channel("stable", "1")
rollback = trees.fetch_tree("stable", "starfall")
has_obsolete_file = Path("starfall/plugins/broken.so").exists()
report_result(
    rollback.exit_code == 0 and not has_obsolete_file,
    (
        f"expected a rollback without plugins/broken.so, got {rollback.format_outcome()}; "
        f"the file remains: {has_obsolete_file}"
    ),
)
