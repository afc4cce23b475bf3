"""Detects this fault: a rollback by name from 1.2 to its indirect base 1.0 keeps the newer files if release
3e2d03f has installed 1.2.

Expected: the output has only the files of 1.0. CONTROL=1 installs 1.2 with the current program. The script
reads the earlier program's path from RANKCAST_3E2D03F.

No record states that the old files are of the same component, so they may also stay with a warning.
"""

from harness import require_success
from operations import IS_CONTROL, get_release_binary
from outputs import report_unstated_update
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5, size_bytes=100_000):
    paths = [f"{directory}/{index}.pak" for index in range(count)]
    return {path: generate_bytes(path, size_bytes) for path in paths}


def make_game(seed, directory, count=5):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory, count)}


trees = TreeNetwork()
expected_files = make_game(1, "old")
trees.publish_tree("1.0", expected_files)
trees.publish_tree("1.1", make_game(2, "middle"), "1.0")
trees.publish_tree("1.2", make_game(3, "new"), "1.1")
new_binary = trees.network.binary
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_3E2D03F")
require_success(trees.fetch_tree("1.2", "starfall"))
trees.network.binary = new_binary
fetch = require_success(trees.fetch_tree("1.0", "starfall"))
report_unstated_update(fetch, "starfall", expected_files)
