"""Detects this fault: a product without a program keeps a dropped file after it returns from a beta channel.

The channels point to live/1.0, test/1.1 with the same paths, and then live/1.2, which renames an archive.

Expected: the output has only the files of live/1.2. With CONTROL=1, each version also has a program.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
for seed, channel, label, indexes in ((1, "stable", "live/1.0", (0, 1, 2, 3)),
                                      (2, "beta", "test/1.1", (0, 1, 2, 3)),
                                      (3, "stable", "live/1.2", (0, 1, 2, 5))):
    expected_files = {f"data/{index}.pak": generate_bytes(10 * seed + index) for index in indexes}
    if IS_CONTROL:
        expected_files["game"] = Executable(generate_bytes(seed))
    trees.publish_tree(label, expected_files, "live/1.0" if seed > 1 else None)
    trees.set_channel(channel, label)
    require_success(trees.fetch_tree(channel, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
