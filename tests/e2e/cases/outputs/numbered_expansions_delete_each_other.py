"""Detects this fault: product identity is a heuristic, so an expansion deletes another product, or a
version leaves stale files.

Expected: each product keeps its own files, and a version removes those of its predecessor. CONTROL=1
follows the advice of docs/updates.md: names such as dlc-1001, no --base for an expansion, and a channel
for the versions.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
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

for index, label in enumerate(("app/1", "app/2")):
    trees.publish_tree(
        label, {"readme.txt": b"Starfall\n", f"bundle-{index}.pak": generate_bytes(30 + index)}
    )
    if is_control:
        trees.set_channel("app/stable", label)
    require_success(trees.fetch_tree("app/stable" if is_control else label, "renamed"))
if Path("renamed/bundle-0.pak").exists():
    faults.append("app/2 has left a stale file of app/1")
report_result(not faults, f"expected 0 of 3 wrong identities, got {len(faults)} {faults}")
