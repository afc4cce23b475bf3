"""Detects this fault: a version without --base and with few common paths leaves a file of its predecessor.

Expected: the version removes that file, because both state their component.
CONTROL=1 fetches both versions by a channel.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from tree_network import TreeNetwork, generate_bytes

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
for index, label in enumerate(("app/1", "app/2")):
    trees.publish_tree(
        label, {"readme.txt": b"Starfall\n", f"bundle-{index}.pak": generate_bytes(30 + index)}
    )
    if is_control:
        trees.set_channel("app/stable", label)
    require_success(trees.fetch_tree("app/stable" if is_control else label, "renamed"))
has_stale_file = Path("renamed/bundle-0.pak").exists()
report_result(not has_stale_file, f"expected no file of app/1 after app/2; one remains: {has_stale_file}")
