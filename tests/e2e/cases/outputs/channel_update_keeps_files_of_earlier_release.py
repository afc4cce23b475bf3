"""Detects this fault: after a console's upgrade from 3e2d03f, an update by the same channel leaves the
previous version's files for good.

Expected: the output has only the files of version 2. With CONTROL=1, the current release has installed
version 1. The script reads the earlier program's path from RANKCAST_3E2D03F.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree, run_fetch
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes


def create_version(label):
    return {
        "bin/game": Executable(generate_bytes(label)),
        **{f"data/{label}-{index}.pak": generate_bytes(f"{label}-{index}", 500_000) for index in range(4)},
    }


trees = TreeNetwork()
installer = trees.network.binary if IS_CONTROL else get_release_binary("RANKCAST_3E2D03F")
trees.publish_tree("1", create_version("1"))
trees.set_channel("stable", "1")
require_success(run_fetch(installer, [trees.router], f"{NAME_PREFIX}/stable", "starfall"))
trees.publish_tree("2", create_version("2"))
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version("2")))
report_result(not stale_paths, f"expected no file of version 1 after exit 0, got {stale_paths}")
