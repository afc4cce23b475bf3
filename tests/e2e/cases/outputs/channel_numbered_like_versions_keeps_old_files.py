"""Detects this fault: an update by the channel "1/linux" exits 0 and keeps the old version's files, if its
versions have names such as "15/linux", no `--base` and few common paths.

Expected: the output has only the files of the last version. CONTROL=1 names the channel "stable/linux".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
channel = "stable/linux" if IS_CONTROL else "1/linux"
for number in (14, 15, 16):
    archives = {f"data/{number}-{index}.pak": generate_bytes(f"{number}-{index}") for index in range(3)}
    files = {"bin/game": Executable(generate_bytes(number)), **archives}
    trees.publish_tree(f"{number}/linux", files)
    trees.set_channel(channel, f"{number}/linux")
    require_success(trees.fetch_tree(channel, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
report_result(not stale_paths, f"expected no file of an earlier version after exit 0, got {stale_paths}")
