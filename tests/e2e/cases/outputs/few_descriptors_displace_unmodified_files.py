"""Detects this fault: with few descriptors, an update of a directory on another volume exits 0 and leaves
unmodified old files in the output, as `NAME.rankcast-displaced-1`, which no fetch deletes.

Each thread that deletes backups opens their parent directories, and a failure counts as an undeletable file.

Expected: after a fetch with each limit and one without a limit, the output has only the files of version 2.
CONTROL=1 uses a limit of 256.
"""

import os
import shutil

from harness import report_result, require_success, run_tool
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def create_version(label):
    return {f"data/maps/{index % 7}/{index}": generate_bytes(f"{label}{index}", 300) for index in range(1500)}


trees = TreeNetwork()
trees.publish_tree("1", create_version("1"))
trees.publish_tree("2", create_version("2"), "1")
for directory in ("library", "other-disk"):
    os.mkdir(directory)
    run_tool(f"mount --no-mtab -t tmpfs tmpfs {directory}")
extra_counts = {}
for limit in (256,) if IS_CONTROL else (19, 20, 22, 24):
    output, moved_directory = f"library/starfall-{limit}", os.path.abspath(f"other-disk/data-{limit}")
    require_success(trees.fetch_tree("1", output))
    shutil.move(f"{output}/data", moved_directory)
    os.symlink(moved_directory, f"{output}/data")
    trees.fetch_tree("2", output, prefix=f"prlimit --nofile={limit}")
    require_success(trees.fetch_tree("2", output))
    extra_counts[limit] = len(read_tree(moved_directory)) - 1500
report_result(not any(extra_counts.values()), f"expected no extra file, got {extra_counts} by limit")
