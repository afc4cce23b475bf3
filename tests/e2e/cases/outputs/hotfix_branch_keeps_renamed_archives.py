"""Detects this fault: the update by name from 1.0.1 to 1.1 keeps the archives of 1.0.1, if both have 1.0 as
`--base` and each build renames the archives that hold most of its bytes.

Expected: the output has only the files of 1.1. With CONTROL=1, 1.1 has 1.0.1 as `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_game(seed):
    return {"game": Executable(generate_bytes(seed)),
            **{f"config/{index}.ini": generate_bytes(index, 1000) for index in range(20)},
            **{f"data/{index}-{seed}.pak": generate_bytes(f"{index}{seed}", 400_000) for index in range(2)}}


trees = TreeNetwork()
trees.publish_tree("1.0", make_game("a1"))
trees.publish_tree("1.0.1", make_game("b2"), "1.0")
trees.publish_tree("1.1", make_game("c3"), "1.0.1" if IS_CONTROL else "1.0")
for label in ("1.0", "1.0.1", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(make_game("c3")))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
