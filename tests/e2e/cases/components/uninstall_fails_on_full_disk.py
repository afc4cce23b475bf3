"""`uninstall` cannot free a full disk: it exits 6, and its partial copy takes the remaining space.

The pack has 28 MB and overrides a 5 MB file. 2 MiB are free. The uninstall copies the overridden file from
`.rankcast-overridden` to the staging directory, on the same volume, before it deletes anything.

Promise: the overridden file "returns when the supplier ... is uninstalled" (docs/components.md, docs/cli.md).
The manual requires free space only of a fetch.
Expected: exit 0, with the game's file restored. CONTROL=1 leaves 10 MiB free.
"""

import shutil

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
files = {"game.bin": b"game", "textures.pak": generate_bytes(1, 5_000_000)}
trees.publish_component("game/1", files)
trees.publish_component(
    "hd/1",
    {"textures.pak": generate_bytes(2, 8_000_000), "hd.pak": generate_bytes(3, 20_000_000)},
    priority=1,
)
volume = Volume("ext4", OUTPUT.parent, 100 << 20, "-m 0")
trees.install_components("game/1", "hd/1")
volume.fill_volume((10 if IS_CONTROL else 2) << 20)
uninstall = trees.uninstall_component("hd")
report_result(
    uninstall.exit_code == 0 and not list_wrong_files(OUTPUT, files),
    f"expected exit 0, got {uninstall.format_outcome()}; {shutil.disk_usage(OUTPUT).free} bytes are free",
)
