"""Detects this fault: an update by the same channel exits 0 and keeps the old
version's files for good, if the new version's name is beside that of an earlier version and has one more
number, as the hotfix "1.2/hotfix-1.2.1" has after "1.1/release" and "1.2/release".

Expected: "a channel always identifies its product", so the output has only the files of the last version.
CONTROL=1 names the hotfix "1.2.1/release".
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
labels = ["1.1/release", "1.2/release", "1.2.1/release" if IS_CONTROL else "1.2/hotfix-1.2.1", "1.3/release"]
for number, label in enumerate(labels):
    trees.publish_tree(label, create_version(number), labels[number - 1] if number else None)
    trees.set_channel("stable", label)
    require_success(trees.fetch_tree("stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version(3)))
report_result(not stale_paths, f"expected no file of an earlier version after exit 0, got {stale_paths}")
