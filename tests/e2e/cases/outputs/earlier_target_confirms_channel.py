"""Detects this fault: after release 968c958 has installed "1.0/100" and "1.1/120" by one channel, an update
by that channel keeps the old files, if it shares few paths with them.

Expected: the output has only the files of the last version. CONTROL=1 names the versions "1.0.100" and so
on. The script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
set_components(dict.fromkeys(("100", "120", "140")))
current_binary, earlier_binary = trees.network.binary, get_release_binary("RANKCAST_968C958")
for index, binary in enumerate((earlier_binary, earlier_binary, current_binary)):
    label = f"1.{index}{'.' if IS_CONTROL else '/'}{100 + 20 * index}"
    archives = {f"data/{index}-{number}.pak": generate_bytes(f"{index}-{number}") for number in range(3)}
    files = {"game": Executable(generate_bytes(index)), **archives}
    trees.publish_tree(label, files)
    trees.set_channel("stable", label)
    trees.network.binary = binary
    require_success(trees.fetch_tree("stable", "starfall"))
    trees.network.binary = current_binary
stale_paths = sorted(set(read_tree("starfall")) - set(files))
report_result(not stale_paths, f"expected no file of an earlier version after exit 0, got {stale_paths}")
