"""Detects this fault: an installation deletes the files of a running preload of its version, which then
downloads everything and exits 6.

Expected: both exit 0, and the next fetch removes the preload. CONTROL=1 installs to another output.
"""

from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("1", {"world.pak": generate_bytes(1, 4_000_000)})
preload_directory = Path("starfall.rankcast/preload")
preload = trees.start_fetch("1", "starfall", ["--preload", "--rate-limit", "8Mbit/s"])
require_condition(wait_until((preload_directory / "name").exists, 20), "the preload has not started")
require_success(trees.fetch_tree("1", "other-output" if IS_CONTROL else "starfall"))
preload.wait_for_exit()
require_success(trees.fetch_tree("1", "starfall"))
report_result(
    preload.exit_code == 0 and not preload_directory.exists(),
    f"expected exit 0 of the preload and no stored data, got {preload.format_outcome()}",
)
