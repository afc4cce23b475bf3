"""Detects this fault: an update that is refused for a player's file erases the preload of another version if
the disk could not hold both, although the erasure cannot help.

Expected: the preload stays. CONTROL=1 has enough space for both.
"""

from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("1", {"game": Executable(b"1"), "data/map": b"map"})
trees.publish_tree("2", {"game": Executable(b"2"), "data": generate_bytes(2, 7_000_000)}, "1")
trees.publish_tree("3", {"game": Executable(generate_bytes(3, 4_000_000)), "data/map": b"map"}, "1")
Path("disk").mkdir()
mount_tmpfs("disk", 20_000_000 if IS_CONTROL else 10_000_000)
require_success(trees.fetch_tree("1", "disk/starfall"))
require_success(trees.fetch_tree("3", "disk/starfall", ["--preload"]))
Path("disk/starfall/data/save").write_bytes(b"save")
estimate = require_success(trees.fetch_tree("2", "disk/starfall", ["--estimate"]))
update = trees.fetch_tree("2", "disk/starfall")
require_condition(update.exit_code == 6, f"expected exit 6, got {update.format_outcome()}")
has_preload = Path("disk/starfall.rankcast/preload").exists()
report_result(
    has_preload and "data/save" in estimate.stderr,
    f"expected the preload and a warning of the estimate, got has_preload={has_preload}, {estimate.stderr!r}",
)
