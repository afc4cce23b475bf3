"""Detects this fault: an installation exits 6 at each attempt if it fits only without both the staged
version and the preload.

Expected: the fetch installs version 3. CONTROL=1 leaves the space of version 2 free, and does not stage
it.
"""

import os
import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
is_control = bool(os.environ.get("CONTROL"))
archives = [b"1", generate_bytes(2, 4_000_000), generate_bytes(3, 4_000_000) + bytes(4_000_000)]
for number, archive in enumerate(archives, 1):
    trees.publish_tree(str(number), {"game.bin": Executable(b"game"), "world.pak": archive})
Path("disk").mkdir()
mount_tmpfs("disk", 30_000_000)
require_success(trees.fetch_tree("1", "disk/starfall"))
if not is_control:
    require_success(trees.fetch_tree("2", "disk/starfall", ["--stage"]))
require_success(trees.fetch_tree("3", "disk/starfall", ["--preload"]))
free_bytes = 5_000_000 if is_control else 1_000_000
Path("disk/filler").write_bytes(bytes(shutil.disk_usage("disk").free - free_bytes))

fetch = [trees.fetch_tree("3", "disk/starfall") for _ in range(2)][-1]
report_result(fetch.exit_code == 0, f"expected exit 0 at the second attempt, got {fetch.format_outcome()}")
