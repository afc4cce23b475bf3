"""Detects this fault: a preload is never synced during its download, so a power loss discards all of it.

Expected: stored bytes are resumed. CONTROL=1 syncs the volume before the power loss.
"""

from harness import report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL
from outputs import Volume, publish_single_file
from tree_network import TreeNetwork, generate_bytes

SLOT_BYTES, SLOT_COUNT = 32 + (256 << 10), 32


def has_first_slots(path):
    """One queue has both the syncs and a part of the writes, so those writes follow the first sync."""
    content = path.read_bytes()
    return all(any(content[index * SLOT_BYTES:index * SLOT_BYTES + 32]) for index in range(SLOT_COUNT))


trees = TreeNetwork()
publish_single_file(trees, "1", generate_bytes(1, 30_000_000))
volume = Volume("btrfs", "disk", 200 << 20, mount_options="commit=300")
output = volume.directory / "firmware.img"
fetch = trees.start_fetch("1", output, ["--preload", "--rate-limit", "16Mbit/s"])
require_condition(
    wait_until(lambda: any(map(has_first_slots, output.parent.glob("*/*/*.version"))), 40),
    "the preload has stored too little",
)
if IS_CONTROL:
    volume.sync_volume()
volume.shut_down_volume()
fetch.wait_for_exit(kill_after_s=0.001)
volume.unmount_image()
volume.mount_image()
resumed_bytes = require_success(trees.fetch_tree("1", output, ["--preload"])).result["resumed_bytes"]
volume.unmount_image()
report_result(resumed_bytes > 0, f"expected resumed bytes, got {resumed_bytes}")
