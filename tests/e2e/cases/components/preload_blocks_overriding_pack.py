"""The installation of a preloaded pack exits 6 each time, although it fits without its own preload.

The pack's 6 MB file overrides 20 MB of the game, and 30 MB are free before the preload. The decision to erase
the preload compares the free space with the changed files alone, and omits the copy of the overridden file.

Promise: docs/releases.md ("An installation that fits only without the preload erases it, and downloads the
data again").
Expected: the fetch exits 0. CONTROL=1 omits the preload.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import generate_bytes

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"game", "voices.pak": generate_bytes(1, 20_000_000)})
trees.publish_component("french/1", {"voices.pak": generate_bytes(2, 6_000_000)}, priority=1)
volume = Volume("ext4", OUTPUT.parent, 100 << 20, "-m 0")
trees.install_components("game/1")
volume.fill_volume(30_000_000)
if not IS_CONTROL:
    trees.fetch_component("french/1", "--preload")  # A refusal is a valid fix.
fetch = trees.fetch_component("french/1")
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
