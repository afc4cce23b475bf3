"""Detects this fault: after a preload by release 3e2d03f, the update by the same channel keeps the old
version's files for good.

Expected: the output has only the files of version 2. CONTROL=1 leaves out the preload. The script reads
the earlier program's path from RANKCAST_3E2D03F.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_version(label):
    return {
        "bin/game": Executable(generate_bytes(label)),
        **{f"data/{label}-{index}.pak": generate_bytes(f"{label}-{index}") for index in range(3)},
    }


trees = TreeNetwork()
current_binary = trees.network.binary


def fetch_with_earlier_release(arguments):
    trees.network.binary = get_release_binary("RANKCAST_3E2D03F")
    require_success(trees.fetch_tree("stable", "starfall", arguments))
    trees.network.binary = current_binary


trees.publish_tree("1", create_version("1"))
trees.publish_tree("2", create_version("2"), "1")
trees.set_channel("stable", "1")
fetch_with_earlier_release([])
trees.set_channel("stable", "2")
if not IS_CONTROL:
    fetch_with_earlier_release(["--preload"])
for _ in range(2):
    require_success(trees.fetch_tree("stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version("2")))
report_result(not stale_paths, f"expected no file of version 1 after exit 0, got {stale_paths}")
