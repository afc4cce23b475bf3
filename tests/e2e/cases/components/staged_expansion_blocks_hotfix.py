"""A hotfix of the game exits 6 for lack of the space that a staged expansion uses.

The fetch parks the expansion, and considers only its own component's staged version for the space.

Promise: "a later fetch erases a staged version if it ... needs the same files or their space" (docs/cli.md).
Expected: the hotfix is installed. CONTROL=1 does not stage the expansion.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import generate_bytes

trees = ComponentNetwork()
content = generate_bytes(1, 15_000_000)
trees.publish_component("game/1", {"game.bin": content})
trees.publish_component("game/2", {"game.bin": content + b"hotfix"}, "game/1")
trees.publish_component("moon/1", {"moon.pak": generate_bytes(2, 20_000_000)})
volume = Volume("ext4", OUTPUT.parent, 100 << 20, "-m 0")
trees.install_components("game/1")
volume.fill_volume(25_000_000)
if not IS_CONTROL:
    trees.stage_components("moon/1")
fetch = trees.fetch_component("game/2")
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
