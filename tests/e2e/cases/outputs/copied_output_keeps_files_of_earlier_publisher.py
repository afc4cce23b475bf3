"""Detects this fault: in a copied installation, the update by channel from 1.0 to 1.2 keeps the dropped files
if release 3e2d03f has published 1.1, although each has its predecessor as `--base`.

Expected: the output has only the files of 1.2. CONTROL=1 publishes all with the current program. The script
reads the earlier program's path from RANKCAST_3E2D03F.

No record states that the old files are of the same component, so they may also stay with a warning.
"""

import shutil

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
expected_files = make_game(3, "new")
new_binary = trees.network.binary
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_3E2D03F")
trees.publish_tree("1.0", make_game(1, "old"))
trees.publish_tree("1.1", make_game(2, "new"), "1.0")
trees.network.binary = new_binary
trees.publish_tree("1.2", expected_files, "1.1")
trees.set_channel("live", "1.2")
require_success(trees.fetch_tree("1.0", "original"))
shutil.copytree("original", "starfall")
fetch = require_success(trees.fetch_tree("live", "starfall"))
report_unstated_update(fetch, "starfall", expected_files)
