"""Detects this fault: while a mount point inside the output is not mounted, a fetch installs into the empty
directory below it. After the mount, the output has files of two versions and no marker.

The archives of 1.0 are on a second disk, which is mounted at data/. 1.1 changes the program and one archive.

Expected: with the disk back, the output has one whole version or the update marker.
CONTROL=1 keeps the disk mounted.
"""

import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success, run_tool
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

trees = TreeNetwork()
archives = {f"data/{index}.pak": generate_bytes(index) for index in range(3)}
versions = [{**archives, "game": Executable(generate_bytes(seed)), "data/0.pak": generate_bytes(seed * 2)}
            for seed in "ab"]
trees.publish_tree("1.0", versions[0])
trees.publish_tree("1.1", versions[1], "1.0")
output, disk = Path("starfall"), Path("disk")
require_success(trees.fetch_tree("1.0", output))
disk.mkdir()
mount_tmpfs(disk, 10 << 20)
for path in archives:
    shutil.move(output / path, disk)
mount_command = f"mount --no-mtab --bind {disk} {output}/data"
run_tool(mount_command)
# This fetch runs with the disk mounted, so the program has seen the mount point.
require_success(trees.fetch_tree("1.0", output))

if not IS_CONTROL:
    run_tool(f"umount --no-mtab {output}/data")
fetch = trees.fetch_tree("1.1", output)
if not IS_CONTROL:
    run_tool(mount_command)
wrong_files = [list_wrong_files(output, version) for version in versions]
report_result(has_update_marker(output) or not all(wrong_files),
              f"expected one whole version or the marker, got {fetch.format_outcome()}, no marker, "
              f"and the wrong files {wrong_files[0]} for 1.0 and {wrong_files[1]} for 1.1")
