"""Detects this fault: an update that drops a moved directory exits 0 while its disk is absent, and its files
stay for good.

The player has moved `movies` behind a link. Version 2 has no such directory.

Expected: once the disk is back, a fetch of version 2 leaves no file of version 1. CONTROL=1 keeps the disk
attached.
"""

import os
import shutil
from pathlib import Path

from harness import report_result, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
second_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", {**second_version, "movies/intro.mp4": generate_bytes(2)})
trees.publish_tree("2", second_version, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
volume = Volume("ext4", "external", 32 << 20)
shutil.move("starfall/movies", "external/movies")
Path("starfall/movies").symlink_to(volume.directory / "movies")
trees.set_channel("stable", "2")

if not os.environ.get("CONTROL"):
    volume.unmount_image()
update = trees.fetch_tree("stable", "starfall")
if not os.environ.get("CONTROL"):
    volume.mount_image()
require_success(trees.fetch_tree("stable", "starfall"))
has_dropped_file = Path("starfall/movies/intro.mp4").exists()
report_result(not has_dropped_file, f"the update exited {update.exit_code}; after a second fetch with the "
                                    f"disk, movies/intro.mp4 exists: {has_dropped_file}")
