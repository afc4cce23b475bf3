"""Detects this fault: on NTFS, `--estimate` of a small embargoed update shows the size of the whole game.

The game has 60 MB on an ntfs-3g volume of 100 MiB, which has sparse files. Its update changes 0.1 MB. A
launcher that compares `disk_bytes` with the free space refuses the preload, which fits 300 times.

Expected: `disk_bytes` is at most the free space if the preload uses under 1 MB. CONTROL=1 uses ext4.
"""

import os
import shutil

from harness import report_result, require_condition, require_success
from outputs import Volume
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
volume = Volume("ext4" if os.environ.get("CONTROL") else "ntfs", "library", 100 << 20)
levels = generate_bytes(1, 60_000_000)
trees.publish_tree("1", {"game.exe": generate_bytes(2), "levels.pak": levels, "readme.txt": b"version 1"})
trees.publish_tree("2", {"game.exe": generate_bytes(3), "levels.pak": levels}, "1", ["--embargo"])
require_success(trees.fetch_tree("1", "library/starfall"))
disk_bytes = require_success(trees.fetch_tree("2", "library/starfall", ["--estimate"])).result["disk_bytes"]
free_bytes = shutil.disk_usage(volume.directory).free
require_success(trees.fetch_tree("2", "library/starfall", ["--preload"]))
used_bytes = free_bytes - shutil.disk_usage(volume.directory).free
require_condition(used_bytes < 1_000_000, f"the preload has used {used_bytes} bytes")
report_result(disk_bytes <= free_bytes,
              f"--estimate needs {disk_bytes} bytes, {free_bytes} are free; the preload used {used_bytes}")
