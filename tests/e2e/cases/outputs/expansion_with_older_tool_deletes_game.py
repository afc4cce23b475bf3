"""Detects this fault: a fetch of the expansion 1.0-moon deletes the installed game 1.1.

Both have 1.0 as `--base` and a channel of their own. Version 1.1 changes a tool that the expansion also has.

Expected: the game keeps its files. With CONTROL=1, the tool is unchanged.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
tool = {"crash-reporter": Executable(generate_bytes(1))}
updated_tool = tool if IS_CONTROL else {"crash-reporter": Executable(generate_bytes(2))}
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(6)}
expansion = {**tool, **{f"moon/{index}.pak": generate_bytes(20 + index) for index in range(3)}}
game = {"game": Executable(generate_bytes(4)), **updated_tool, **archives}
trees.publish_tree("1.0", {"game": Executable(generate_bytes(3)), **tool, **archives})
trees.publish_tree("1.0-moon", expansion, "1.0")
trees.publish_tree("1.1", game, "1.0")
for channel, label in (("stable", "1.1"), ("moon", "1.0-moon")):
    trees.set_channel(channel, label)
    require_success(trees.fetch_tree(channel, "starfall"))
lost_paths = sorted(set(game) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
