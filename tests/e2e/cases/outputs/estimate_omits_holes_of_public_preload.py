"""Detects this fault: on exFAT, `--estimate` omits the holes of the preload of a public version.

The game has 60 MB on a volume of 100 MiB. Its update changes 0.1 MB, and has been released from its embargo.
The preload writes the delta at its offset in a content of 60 MB, and exFAT has no holes.

Expected: the preload exits 0, or `--estimate` shows that it does not fit. CONTROL=1 omits the release.
"""

import os
import shutil

from harness import report_result, require_success
from outputs import Volume
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

trees = TreeNetwork()
volume = Volume("exfat", "library", 100 << 20)
levels = generate_bytes(1, 60_000_000)
trees.publish_tree("1", {"game.exe": generate_bytes(2), "levels.pak": levels, "readme.txt": b"version 1"})
trees.publish_tree("2", {"game.exe": generate_bytes(3), "levels.pak": levels}, "1", ["--embargo"])
if not os.environ.get("CONTROL"):
    trees.run_publisher_command("release", [f"{NAME_PREFIX}/2"])
require_success(trees.fetch_tree("1", "library/starfall"))
disk_bytes = require_success(trees.fetch_tree("2", "library/starfall", ["--estimate"])).result["disk_bytes"]
free_bytes = shutil.disk_usage(volume.directory).free
preload = trees.fetch_tree("2", "library/starfall", ["--preload"])
report_result(preload.exit_code == 0 or disk_bytes > free_bytes,
              f"--estimate needs {disk_bytes} bytes, {free_bytes} are free, and the preload gave "
              f"{preload.format_outcome()[:200]}")
