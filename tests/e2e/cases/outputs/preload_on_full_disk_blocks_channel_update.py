"""Detects this fault: on a full disk, a preload blocks every update by a channel.

The preload of 2.0 holds 15 MB, and the channel moves to a hotfix of 0.3 MB. The fetch cannot save the
channel's new record, so it never gets to the erasure of the preload.

Expected: the fetch erases the preload, and installs the hotfix. CONTROL=1 fetches the hotfix by its name.
"""

import os

from harness import report_result, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
volume = Volume("xfs", "disk", 300 << 20)
version = {"game": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)}
hotfix = {**version, "game": Executable(generate_bytes(3, 300_000))}
trees.publish_tree("1.0", version)
trees.publish_tree("1.1", hotfix, "1.0")
trees.publish_tree("2.0", {**version, "moon.pak": generate_bytes(4, 15_000_000)}, "1.0", ["--embargo"])
trees.set_channel("stable", "1.0")
require_success(trees.fetch_tree("stable", "disk/starfall"))
require_success(trees.fetch_tree("2.0", "disk/starfall", ["--preload"]))
trees.set_channel("stable", "1.1")
volume.fill_volume()
for _ in range(2):
    fetch = trees.fetch_tree("1.1" if os.environ.get("CONTROL") else "stable", "disk/starfall")
report_result(fetch.exit_code == 0 and not list_wrong_files("disk/starfall", hotfix),
              f"expected the hotfix, got {fetch.format_outcome()}")
