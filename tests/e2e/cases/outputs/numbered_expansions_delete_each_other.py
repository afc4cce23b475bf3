"""Detects this fault: an expansion deletes another expansion, or the game that is its --base.

Expected: each product keeps its own files. CONTROL=1 has names such as dlc-1001, and no --base.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
set_components({"dlc/1001": "moon", "dlc/1002": "mars", "dlc-1001": "moon", "dlc-1002": "mars"})
faults = []

labels = ("dlc-1001", "dlc-1002") if is_control else ("dlc/1001", "dlc/1002")
for index, label in enumerate(labels):
    trees.publish_tree(
        label, {"data/shared.pak": generate_bytes(index), f"data/{index}.pak": generate_bytes(10 + index)}
    )
    require_success(trees.fetch_tree(label, "numbered"))
if not Path("numbered/data/0.pak").exists():
    faults.append(f"{labels[1]} has deleted a file of {labels[0]}")

trees.publish_tree(
    "game/1", {"game.bin": Executable(generate_bytes(20)), "data/world.pak": generate_bytes(21)}
)
trees.publish_tree(
    "expansion/1",
    {"game.bin": Executable(generate_bytes(22)), "data/moon.pak": generate_bytes(23)},
    None if is_control else "game/1",
)
for label in ("game/1", "expansion/1"):
    require_success(trees.fetch_tree(label, "based"))
if not Path("based/data/world.pak").exists():
    faults.append("an expansion with --base has deleted a file of its game")
report_result(not faults, f"expected 0 of 2 wrong identities, got {len(faults)} {faults}")
