"""Detects this fault: the staging file of a packed single file is never synced during its download, so a
power loss discards all of it.

Expected: at least half of the received bytes are resumed. CONTROL=1 publishes the file without packing
it.
"""

import os
import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import Volume, publish_single_file
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
publish_single_file(
    trees,
    "1",
    generate_bytes(1, 60_000_000),
    arguments=[] if os.environ.get("CONTROL") else ["--compression-level", "1"],
)
volume = Volume("xfs", "disk")
output = volume.directory / "firmware.img"
fetch = trees.start_fetch("1", output, ["--rate-limit", "32Mbit/s"])
time.sleep(8)
staged_bytes = Path(f"{output}.rankcast-part").stat().st_size
require_condition(
    fetch.process.poll() is None and staged_bytes > 10_000_000, f"{staged_bytes} bytes are staged after 8 s"
)
volume.shut_down_volume()
fetch.wait_for_exit(kill_after_s=0.001)
volume.unmount_image()
volume.mount_image()

resumed_bytes = require_success(trees.fetch_tree("1", output)).result["resumed_bytes"]
volume.unmount_image()
report_result(
    resumed_bytes >= staged_bytes / 2,
    f"expected most of {staged_bytes} staged bytes to be resumed, got {resumed_bytes}",
)
