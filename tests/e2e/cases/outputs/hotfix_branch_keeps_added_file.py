"""Detects this fault: the update by name from 1.0.1 to 1.1 keeps a file that the hotfix has added, if both
have 1.0 as `--base` and 1.1 adds more files than 1.0 has.

Expected: the output has only the files of 1.1. With CONTROL=1, 1.1 has 1.0.1 as `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_game(seed):
    return {"game": Executable(generate_bytes(seed)),
            **{f"data/{index}.pak": generate_bytes(index) for index in range(5)}}


trees = TreeNetwork()
files = {**make_game("c"), **{f"locale/{index}.txt": generate_bytes(index, 1000) for index in range(10)}}
trees.publish_tree("1.0", make_game("a"))
trees.publish_tree("1.0.1", {**make_game("b"), "data/hotfix.pak": b"override"}, "1.0")
trees.publish_tree("1.1", files, "1.0.1" if IS_CONTROL else "1.0")
for label in ("1.0", "1.0.1", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
