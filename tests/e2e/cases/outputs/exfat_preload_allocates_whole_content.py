"""Detects this fault: on exFAT, the preload of a small update needs the space of the whole game.

The game has 60 MB on a volume of 100 MiB. Its embargoed update changes 0.1 MB and deletes a file, so its
delta is at the end of a content of 60 MB. The preload writes it at that offset, and exFAT has no holes.

Expected: a preload whose --estimate fits the free space many times exits 0. CONTROL=1 uses ext4.
"""

import os
import shutil

from harness import report_result, require_condition, require_success
from outputs import Volume
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

trees = TreeNetwork()
volume = Volume("ext4" if os.environ.get("CONTROL") else "exfat", "library", 100 << 20)
levels = generate_bytes(1, 60_000_000)
trees.publish_tree("1", {"game.exe": generate_bytes(2), "levels.pak": levels, "readme.txt": b"version 1"})
trees.publish_tree("2", {"game.exe": generate_bytes(3), "levels.pak": levels}, "1", ["--embargo"])
require_success(trees.fetch_tree("1", "library/starfall"))
disk_bytes = require_success(trees.fetch_tree("2", "library/starfall", ["--estimate"])).result["disk_bytes"]
free_bytes = shutil.disk_usage(volume.directory).free
preload = trees.fetch_tree("2", "library/starfall", ["--preload"])
require_condition(free_bytes > 20_000_000, f"only {free_bytes} bytes are free")
if preload.exit_code == 0:
    trees.run_publisher_command("release", [f"{NAME_PREFIX}/2"])
    trees.fetch_tree("2", "library/starfall", ["--preload"])
    resumed = require_success(trees.fetch_tree("2", "library/starfall", ["--estimate"]))
    require_condition(resumed.result["download_bytes"] == 0, f"the preload is incomplete: {resumed.result}")
report_result(preload.exit_code == 0 and disk_bytes < free_bytes,
              f"--estimate needs {disk_bytes} bytes, {free_bytes} are free, and the preload gave "
              f"{preload.format_outcome()[:200]}")
