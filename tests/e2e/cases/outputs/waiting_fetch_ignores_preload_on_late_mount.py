"""Detects this fault: a waiting fetch ignores the preload if its output is mounted after it has started.

The output is a mount point with an installed game and a complete preload. The launcher begins to wait before
that disk is mounted.

Expected: at the release, the fetch downloads less than a tenth of the update, and deletes the preload.
CONTROL=1 leaves the disk mounted.
"""

import os
import time
from pathlib import Path

from harness import report_result, require_success
from outputs import Volume
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

UPDATE_BYTES = 5_000_000

trees = TreeNetwork()
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1))})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(2, UPDATE_BYTES))}, "1.0", ["--embargo"])
volume = Volume("ext4", "starfall", 60 << 20)
require_success(trees.fetch_tree("1.0", "starfall"))
require_success(trees.fetch_tree("1.1", "starfall", ["--preload"]))
is_mounted_late = not os.environ.get("CONTROL")
if is_mounted_late:
    volume.unmount_image()
fetch = trees.start_fetch("1.1", "starfall", ["--wait"])
time.sleep(1.5)
if is_mounted_late:
    volume.mount_image()
trees.run_publisher_command("release", [f"{NAME_PREFIX}/1.1"])
received_bytes = require_success(fetch.wait_for_exit(20)).result["paths"][0]["bytes_received"]
has_preload = Path("starfall/.rankcast/preload").exists()
report_result(received_bytes < UPDATE_BYTES / 10 and not has_preload,
              f"expected no download and no preload, got {received_bytes} bytes, has_preload={has_preload}")
