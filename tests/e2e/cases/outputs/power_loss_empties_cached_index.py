"""Detects this fault: a fetch does not sync OUTPUT.rankcast/index, so after a power loss the next preload
downloads the whole game.

Expected: under 2 MB. CONTROL=1 syncs the file system before the power loss.
"""

import os

from harness import report_result, require_condition, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "world.pak": generate_bytes(2, 30_000_000)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "game.bin": Executable(generate_bytes(3))}, "1", ["--embargo"])
volume = Volume("ext4", "disk")
output = volume.directory / "starfall"
require_success(trees.fetch_tree("1", output))
if os.environ.get("CONTROL"):
    volume.sync_volume()
volume.simulate_power_loss()
require_condition(not list_wrong_files(output, first_version), "the power loss has damaged the installation")

received_bytes = require_success(trees.fetch_tree("2", output, ["--preload"])).result["paths"][0][
    "bytes_received"
]
volume.unmount_image()
report_result(received_bytes < 2_000_000, f"expected a preload of under 2000000 bytes, got {received_bytes}")
