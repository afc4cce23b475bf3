"""Detects this fault: a waiting fetch uses a second state directory if its output link resolves only later.

The output is a link to an installation on another disk, which is mounted after the fetch has begun to wait.
The update then finds no record, so it leaves each old file in the game as NAME.rankcast-displaced-1.
The next update displaces the unmodified files again, because the installation's own record is out of date.

Expected: the waiting fetch is refused with exit 6, or updates the output. Neither it nor the next update
displaces a file. CONTROL=1 mounts the disk before the fetch starts.
"""

import os
import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import Volume
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
versions = [{"game": Executable(generate_bytes(seed)), "data/world.pak": generate_bytes(seed + 10)}
            for seed in range(3)]
trees.publish_tree("1.0", versions[0])
trees.publish_tree("1.1", versions[1], "1.0", ["--embargo"])
trees.set_channel("stable", "1.0")
volume = Volume("ext4", "external", 40 << 20)
require_success(trees.fetch_tree("stable", "external/starfall"))
output = Path("games/starfall")
output.parent.mkdir()
output.symlink_to(volume.directory / "starfall")
trees.set_channel("stable", "1.1")

is_mounted_late = not os.environ.get("CONTROL")
if is_mounted_late:
    volume.unmount_image()
waiting_fetch = trees.start_fetch("stable", output, ["--wait"])
time.sleep(1.5)
if is_mounted_late:
    volume.mount_image()
trees.run_publisher_command("release", [f"{NAME_PREFIX}/1.1"])
print(f"waiting fetch: {waiting_fetch.wait_for_exit(20).format_outcome()}")
require_condition(waiting_fetch.exit_code in (0, 6), "expected exit 0 or 6 of the waiting fetch")

trees.publish_tree("1.2", versions[2], "1.1")
trees.set_channel("stable", "1.2")
next_fetch = require_success(trees.fetch_tree("stable", output))
require_condition(not list_wrong_files(output, versions[2]), "the output differs from 1.2")
displaced_paths = [os.path.relpath(path) for command in (waiting_fetch, next_fetch)
                   for path in command.result.get("displaced", [])]
report_result(not displaced_paths, f"expected no displaced file, got {displaced_paths}")
