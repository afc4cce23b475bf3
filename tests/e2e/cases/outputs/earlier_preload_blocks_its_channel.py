"""Detects this fault: a preload of release 968c958 makes each later preload of the same channel exit 6 as
"another product".

Expected: exit 0. With CONTROL=1, the current release has made the first preload. The script reads the
earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
current_binary = trees.network.binary
trees.publish_tree("a3f9/win", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("b71c/win", {"game.bin": Executable(generate_bytes(2))}, "a3f9/win")
trees.set_channel("next", "a3f9/win")
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_968C958")
require_success(trees.fetch_tree("next", "starfall", ["--preload"]))
trees.network.binary = current_binary
trees.set_channel("next", "b71c/win")
preload = trees.fetch_tree("next", "starfall", ["--preload"])
report_result(preload.exit_code == 0, f"expected exit 0, got {preload.format_outcome()}")
