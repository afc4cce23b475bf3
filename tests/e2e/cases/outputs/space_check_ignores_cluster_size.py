"""Detects this fault: the space check and --estimate assume 4 KiB blocks, so a fetch to exFAT fills the
disk instead of being refused.

Expected: disk_bytes exceeds the free space, and the fetch is refused without filling the volume; or the
fetch fits. CONTROL=1 formats the volume with clusters of 4 KiB.
"""

import os
import shutil

from harness import report_result, require_success
from outputs import Volume
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree(
    "1", {f"scripts/{index % 10}/{index}.lua": generate_bytes(index, 3000) for index in range(2000)}
)
volume = Volume("exfat", "card", 200 << 20, "-c 4K" if os.environ.get("CONTROL") else "-c 128K")
output = volume.directory / "starfall"
free_bytes = shutil.disk_usage(volume.directory).free
disk_bytes = require_success(trees.fetch_tree("1", output, ["--estimate"])).result["disk_bytes"]
fetch = trees.fetch_tree("1", output)
remaining_bytes = shutil.disk_usage(volume.directory).free
volume.unmount_image()
print(f"fetch: {fetch.format_outcome()}")
is_refused = fetch.exit_code == 6 and disk_bytes > free_bytes and remaining_bytes > free_bytes * 0.9
report_result(
    fetch.exit_code == 0 or is_refused,
    (
        f"expected exit 0 or a refusal before the download; got disk_bytes {disk_bytes} with"
        f" {free_bytes} free, exit {fetch.exit_code}, and {remaining_bytes} bytes free afterwards"
    ),
)
