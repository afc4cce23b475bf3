"""Detects this fault: `--estimate` and the space check omit the commit log, so an update fails at its end.

A game has 2,500 files with long names, and its update changes only the program. The disk has 100 kB more than
`disk_bytes`.

Expected: the update succeeds. With CONTROL=1, the game has 30 files.
"""

import os
from pathlib import Path

from harness import fill_disk, mount_tmpfs, report_result, require_success
from studio import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes

MARGIN_BYTES = 100_000

trees = TreeNetwork()
assets = {f"assets/{generate_bytes(index, 120).hex()}": b"" for index in range(30 if IS_CONTROL else 2500)}
trees.publish_tree("1.0", {**assets, "game": Executable(generate_bytes("game 1.0"))})
trees.publish_tree("1.1", {**assets, "game": Executable(generate_bytes("game 1.1"))}, "1.0")
disk = Path("disk")
disk.mkdir()
mount_tmpfs(disk, 16 << 20)
require_success(trees.fetch_tree("1.0", "disk/game"))
disk_bytes = require_success(trees.fetch_tree("1.1", "disk/game", ["--estimate"])).result["disk_bytes"]
fill_disk(disk)
os.truncate("disk/filler", os.path.getsize("disk/filler") - disk_bytes - MARGIN_BYTES)
fetch = trees.fetch_tree("1.1", "disk/game")
report_result(fetch.exit_code == 0, f"disk_bytes is {disk_bytes}; with {MARGIN_BYTES} more bytes free, "
                                    f"the fetch has {fetch.format_outcome()}")
