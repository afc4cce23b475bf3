"""Detects this fault: a leftover partial download makes a fetch copy a plain file that is already correct.

A console has version 1, and is interrupted in the download of a smaller version 2. The studio rolls the
channel back. The disk has room for both versions, but not for a second copy of version 1.

Expected: the fetch keeps the output and exits 0, as `--estimate` predicts with `disk_bytes` 0.
With CONTROL=1, the console never starts the download of version 2.
"""

from pathlib import Path

from harness import RANKCAST_EXIT_UNAVAILABLE, mount_tmpfs, report_result, require_condition, require_success
from outputs import publish_single_file
from studio import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes

OUTPUT = "disk/patch.bin"

trees = TreeNetwork()
Path("disk").mkdir()
mount_tmpfs("disk", 11_000_000)
publish_single_file(trees, "1", generate_bytes(1, 6_000_000))
publish_single_file(trees, "2", generate_bytes(2, 4_000_000))
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", OUTPUT))
trees.set_channel("stable", "2")
if not IS_CONTROL:
    fetch = trees.fetch_tree("stable", OUTPUT, paths=[f"{trees.router},budget=2MB"], timeout_s=1)
    require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"version 2: {fetch.format_outcome()}")
trees.set_channel("stable", "1")
estimate = require_success(trees.fetch_tree("stable", OUTPUT, ["--estimate"]))
fetch = trees.fetch_tree("stable", OUTPUT)
report_result(fetch.exit_code == 0,
              f"with disk_bytes {estimate.result['disk_bytes']}, the fetch has {fetch.format_outcome()}")
