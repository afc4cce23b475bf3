"""Detects this fault: `--estimate` omits the `partial-HASH` record, so `disk_bytes` does not suffice.

A game has 2,500 small files with long names. The disk has 100 kB more than `disk_bytes`.

Expected: the installation succeeds. With CONTROL=1, the game has 30 files.
"""

import os
from pathlib import Path

from harness import fill_disk, mount_tmpfs, report_result, require_success
from studio import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes

MARGIN_BYTES = 100_000

trees = TreeNetwork()
file_count = 30 if IS_CONTROL else 2500
trees.publish_tree("1.0", {f"assets/{generate_bytes(index, 60).hex()}": b"1" for index in range(file_count)})
disk = Path("disk")
disk.mkdir()
mount_tmpfs(disk, 32 << 20)
disk_bytes = require_success(trees.fetch_tree("1.0", "disk/game", ["--estimate"])).result["disk_bytes"]
fill_disk(disk)
os.truncate("disk/filler", os.path.getsize("disk/filler") - disk_bytes - MARGIN_BYTES)
fetch = trees.fetch_tree("1.0", "disk/game")
report_result(fetch.exit_code == 0, f"disk_bytes is {disk_bytes}; with {MARGIN_BYTES} more bytes free, "
                                    f"the fetch has {fetch.format_outcome()}")
