"""Detects this fault: a directory fetch exits 0 without a sync of the files that it keeps, so a power
loss empties them.

Expected: every file of version 2 is intact after the power loss. CONTROL=1 syncs the copy before the
fetch.
"""

import os
import shutil
from pathlib import Path

from harness import report_result, require_success
from outputs import Volume, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

trees = TreeNetwork()
first_version = {
    "game.bin": Executable(generate_bytes(1)),
    "data/world.pak": generate_bytes(2, 3_000_000),
    "data/audio.pak": generate_bytes(3, 3_000_000),
}
second_version = {**first_version, "game.bin": Executable(generate_bytes(4))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
Path("old-disk").mkdir()
require_success(trees.fetch_tree("1", "old-disk/starfall"))

failures = []
for file_system_type in ["ext4", "xfs"] + ["btrfs"] * bool(shutil.which("mkfs.btrfs")):
    volume = Volume(file_system_type, file_system_type)
    shutil.copytree("old-disk", volume.directory / "games")
    output = volume.directory / "games/starfall"
    if os.environ.get("CONTROL"):
        volume.sync_volume()
    require_success(trees.fetch_tree("2", output))
    volume.simulate_power_loss()
    wrong_files = list_wrong_files(output, second_version)
    has_marker = has_update_marker(output)
    recovery = run_output_command(trees, "recover", output)
    print(f"{file_system_type}: wrong files {wrong_files}, marker {has_marker}, recover {recovery.result}")
    if wrong_files:
        failures.append(f"{len(wrong_files)} of {len(second_version)} on {file_system_type}")
    volume.unmount_image()
report_result(
    not failures, f"expected 0 wrong files after exit 0 and a power loss, got {', '.join(failures) or 0}"
)
