"""Detects this fault: the spool of an interrupted update makes the fetch of a plain file fail for space.

A console with version 1.0 of a single file is interrupted in its update to 1.2, which skips 1.1. It then
fetches version 2.0, which has no `--base`. The disk has room for 1.0 and 2.0, but not also for the spool.

Expected: the fetch erases the unusable spool and exits 0. CONTROL=1 omits the interrupted update.
"""

from pathlib import Path

from harness import RANKCAST_EXIT_UNAVAILABLE, mount_tmpfs, report_result, require_condition, require_success
from outputs import publish_single_file
from studio import IS_CONTROL, flip_scattered_bits
from tree_network import TreeNetwork, generate_bytes

BLOCK_BYTES = 1 << 19
OUTPUT = "disk/patch.bin"

trees = TreeNetwork()
old_blocks = [generate_bytes(index, BLOCK_BYTES) for index in range(24)]
new_content = b"".join(generate_bytes(1000 + index, BLOCK_BYTES) if index % 2 else block
                       for index, block in enumerate(old_blocks))
publish_single_file(trees, "1.0", b"".join(old_blocks))
publish_single_file(trees, "1.1", new_content, "1.0")
publish_single_file(trees, "1.2", flip_scattered_bits(new_content, 0), "1.1")
publish_single_file(trees, "2.0", generate_bytes(5000, 16 << 20))
Path("disk").mkdir()
mount_tmpfs("disk", 29 << 20)
require_success(trees.fetch_tree("1.0", OUTPUT))
if not IS_CONTROL:
    paths = [f"{trees.router},budget=5500000"]
    fetch = trees.fetch_tree("1.2", OUTPUT, ["--window-limit", "1MiB"], paths, timeout_s=1)
    require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"version 1.2: {fetch.format_outcome()}")
fetch = trees.fetch_tree("2.0", OUTPUT)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
