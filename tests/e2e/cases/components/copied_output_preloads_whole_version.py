"""A copied directory preloads the whole next version under embargo, where the original preloads a delta of
one byte.

`.rankcast-components` identifies the installed version, but the preload reads only the cached index in
`OUTPUT.rankcast`.

Promise: "a copied or restored directory with a statement updates like the original" (docs/components.md).
Expected: the preload of the copy receives under 1 of 8 MB. CONTROL=1 preloads into the original.
"""

import shutil

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes

trees = ComponentNetwork()
content = generate_bytes(1, 8_000_000)
trees.publish_component("game/1", {"game.bin": content})
trees.publish_component("game/2", {"game.bin": content + b"2"}, "game/1", arguments=["--embargo"])
trees.install_components("game/1")
output = OUTPUT if IS_CONTROL else shutil.copytree(OUTPUT, OUTPUT.with_name("copy"))
preload = require_success(trees.fetch_tree("game/2", output, ["--preload"]))
received_bytes = sum(path["bytes_received"] for path in preload.result["paths"])
report_result(received_bytes < 1_000_000, f"expected under 1000000 received bytes, got {received_bytes}")
