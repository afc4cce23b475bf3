"""One read error makes a pack's installation displace the game's intact file instead of overriding it.

The first read of the file fails with EIO, and later ones succeed. The fetch exits 0 without a copy in
`.rankcast-overridden`, so the game fails `verify`, and the offline `uninstall` exits 7.

Promise: "overridden contents stay in `OUTPUT/.rankcast-overridden`" (docs/components.md).
Expected: the fetch fails, or the uninstall restores the game's file. CONTROL=1 omits the error.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork, build_read_fault
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
files = {"game.bin": b"game", "textures.pak": generate_bytes(1)}
trees.publish_component("game/1", files)
trees.publish_component("hd/1", {"textures.pak": generate_bytes(2)}, priority=1)
trees.install_components("game/1")
environment = None if IS_CONTROL else build_read_fault("/starfall/textures.pak")
fetch = trees.fetch_component("hd/1", environment=environment)
uninstall = trees.uninstall_component("hd")
report_result(
    not list_wrong_files(OUTPUT, files),
    f"expected the game's files; fetch: exit {fetch.exit_code}; uninstall: {uninstall.format_outcome()}",
)
