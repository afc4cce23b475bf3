"""Detects this fault: an update by the same channel exits 0 and keeps the old
version's files for good, if the channel's name differs from those of its versions only in a number.

Expected: "a channel always identifies its product", so the output has only the files of the new version.
CONTROL=1 names the channel "stable/linux".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_version(number):
    return {
        "bin/game": Executable(generate_bytes(number)),
        **{f"data/{number}-{index}.pak": generate_bytes(f"{number}-{index}") for index in range(3)},
    }


trees = TreeNetwork()
channel = "stable/linux" if IS_CONTROL else "1.2/linux"
for number in range(3):
    trees.publish_tree(f"1.2.{number}/linux", create_version(number))
    trees.set_channel(channel, f"1.2.{number}/linux")
    require_success(trees.fetch_tree(channel, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version(2)))
report_result(not stale_paths, f"expected no file of an earlier version after exit 0, got {stale_paths}")
