"""Detects this fault: a preload that is refused for lack of space erases the preload of another version.

Expected: the installation of version 2 downloads almost nothing, and a preload that fits only in the space of
the previous one succeeds. CONTROL=1 leaves out the refused preload.
"""

from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success
from operations import IS_CONTROL
from studio import count_received_bytes
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
for label, size_bytes in {"1": 4_000_000, "2": 4_000_000, "3": 12_000_000}.items():
    trees.publish_tree(label, {"world.pak": generate_bytes(label, size_bytes)})
Path("disk").mkdir()
mount_tmpfs("disk", 10_000_000)
for label in "12":
    require_success(trees.fetch_tree(label, "disk/starfall", ["--preload"]))
if not IS_CONTROL:
    preload = trees.fetch_tree("3", "disk/starfall", ["--preload"])
    require_condition(preload.exit_code == 6, f"expected exit 6, got {preload.format_outcome()}")
received_bytes = count_received_bytes(require_success(trees.fetch_tree("2", "disk/starfall")))
has_preload = Path("disk/starfall.rankcast/preload").exists()
report_result(
    received_bytes < 500_000 and not has_preload,
    f"expected under 500000 bytes and no preload, got {received_bytes} and has_preload={has_preload}",
)
