"""Detects this fault: a fetch of 1.1-sdk deletes the installed game 1.2.

The SDK has no `--base`, and holds the files that 1.1 has dropped. It shares an unchanged tool with the game.
Each has its own channel.

Expected: the game keeps its files. With CONTROL=1, the SDK is named 1.2-sdk.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
tool = {"crash-reporter": Executable(generate_bytes(1))}
sdk_label = "1.2-sdk" if IS_CONTROL else "1.1-sdk"
archives = {f"data/{index}.pak": generate_bytes(10 + index) for index in range(6)}
expansion = {**tool, **{f"sdk/{index}.pak": generate_bytes(20 + index) for index in range(4)}}
game = {"game": Executable(generate_bytes(5)), **tool, **archives}
trees.publish_tree("1.0", {"game": Executable(generate_bytes(3)), **expansion, **archives})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(4)), **tool, **archives}, "1.0")
trees.publish_tree(sdk_label, expansion)
trees.publish_tree("1.2", game, "1.1")
for channel, label in (("stable", "1.2"), ("sdk", sdk_label)):
    trees.set_channel(channel, label)
    require_success(trees.fetch_tree(channel, "starfall"))
lost_paths = sorted(set(game) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
