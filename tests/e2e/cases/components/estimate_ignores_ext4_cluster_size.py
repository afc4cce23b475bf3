"""On ext4 with `bigalloc`, --estimate and the space check count blocks, although each file occupies whole
clusters.

The case needs a loop device.

Promise: docs/installation.md, 1, "Before the download, the fetch checks the space of each volume";
docs/launcher-guide.md, --estimate shows the disk space.
Trigger: 2,000 files of 3 kB, and clusters of 64 KiB.
Expected: the installation uses at most 1.5 times `disk_bytes`. CONTROL=1 formats the volume without
`bigalloc`.
"""

import os
import shutil

from harness import report_result, require_success, run_tool
from platform_support import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("1.0", {f"scripts/{index}": generate_bytes(index, 3000) for index in range(2000)})
os.mkdir("volume")
run_tool("truncate -s 400M disk.img")
run_tool(f"mkfs.ext4 -q -b 4096 -N 6000 {'' if IS_CONTROL else '-O bigalloc -C 65536'} disk.img")
run_tool("mount --no-mtab -o loop disk.img volume")
initial_bytes = shutil.disk_usage("volume").used
estimated_bytes = require_success(trees.fetch_tree("1.0", "volume/game", ["--estimate"])).result["disk_bytes"]
require_success(trees.fetch_tree("1.0", "volume/game"))
used_bytes = shutil.disk_usage("volume").used - initial_bytes
report_result(
    used_bytes <= 1.5 * estimated_bytes,
    f"the estimate is {estimated_bytes / 1e6:.1f} MB, and the installation uses {used_bytes / 1e6:.1f} MB",
)
