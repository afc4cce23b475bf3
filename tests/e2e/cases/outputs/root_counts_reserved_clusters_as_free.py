"""Detects this fault: as root on a full ext4 volume, an update passes its space check and then fails.

The free blocks include up to 16 MiB that ext4 reserves for itself. A hotfix of 0.3 MB therefore fails at a
write, and never erases the preload of 15 MB that it needs the space of.

Expected: the fetch erases the preload, and installs the hotfix. CONTROL=1 fetches as another user.
"""

import os

from harness import report_result, require_success
from outputs import USER_PREFIX, Volume
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
trees.allow_unprivileged_users()
prefix = USER_PREFIX if os.environ.get("CONTROL") else ""
volume = Volume("ext4", "disk", 60 << 20, "-m 0")
volume.directory.chmod(0o777)
version = {"game": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)}
hotfix = {**version, "game": Executable(generate_bytes(3, 300_000))}
trees.publish_tree("1.0", version)
trees.publish_tree("1.1", hotfix, "1.0")
trees.publish_tree("2.0", {**version, "moon.pak": generate_bytes(4, 15_000_000)}, "1.0", ["--embargo"])
require_success(trees.fetch_tree("1.0", "disk/starfall", prefix=prefix))
require_success(trees.fetch_tree("2.0", "disk/starfall", ["--preload"], prefix=prefix))
volume.fill_volume(100_000)
for _ in range(2):
    fetch = trees.fetch_tree("1.1", "disk/starfall", prefix=prefix)
report_result(fetch.exit_code == 0 and not list_wrong_files("disk/starfall", hotfix),
              f"expected the hotfix, got {fetch.format_outcome()}")
