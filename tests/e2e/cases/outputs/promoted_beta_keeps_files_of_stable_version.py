"""Detects this fault: an update by a channel keeps the files of its previous target for good, if the new
one was fetched before.

Expected: after the update by `stable`, no file of build A remains. CONTROL=1 leaves out the fetch of
`beta`.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
builds = {
    label: {
        "game.exe": generate_bytes(label),
        f"assets/level-{label}.pak": generate_bytes(label * 2),
        f"assets/sound-{label}.pak": generate_bytes(label * 3),
    }
    for label in ("a3f9", "b71c")
}
trees.publish_tree("build-a3f9", builds["a3f9"])
trees.publish_tree("build-b71c", builds["b71c"], "build-a3f9")
trees.set_channel("stable", "build-a3f9")
trees.set_channel("beta", "build-b71c")
require_success(trees.fetch_tree("stable", "starfall"))
if not os.environ.get("CONTROL"):
    require_success(trees.fetch_tree("beta", "starfall"))
trees.set_channel("stable", "build-b71c")
for _ in range(2):
    require_success(trees.fetch_tree("stable", "starfall"))

obsolete_files = [
    path for path in builds["a3f9"] if path not in builds["b71c"] and Path("starfall", path).exists()
]
report_result(not obsolete_files, f"files of the channel's previous target that remain: {obsolete_files}")
