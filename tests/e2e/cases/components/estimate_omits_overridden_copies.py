"""`--estimate` and `--preload` omit the copy of an overridden file, so the installation exits 6 for lack of
space.

A 1 MB file of a pack overrides 20 MB of the game. The disk has 8 MiB free, which exceeds the estimate.

Promise: `--estimate` shows "the free space needed" and docs/releases.md (a preload exits 6 "if the disk
cannot also hold its installation").
Expected: the installation succeeds, or the estimate exceeds the free space and the preload exits 6. With
CONTROL=1, the pack has its own path.
"""

import shutil

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import generate_bytes

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"game", "voices.pak": generate_bytes(1, 20_000_000)})
trees.publish_component(
    "french/1", {"fr.pak" if IS_CONTROL else "voices.pak": generate_bytes(2, 1_000_000)}, priority=1
)
volume = Volume("ext4", OUTPUT.parent, 100 << 20, "-m 0")
trees.install_components("game/1")
volume.fill_volume(8 << 20)
free_bytes = shutil.disk_usage(OUTPUT).free
disk_bytes = require_success(trees.fetch_component("french/1", "--estimate")).result["disk_bytes"]
preload = trees.fetch_component("french/1", "--preload")
fetch = trees.fetch_component("french/1")
report_result(
    fetch.exit_code == 0 or (disk_bytes > free_bytes and preload.exit_code == 6),
    (
        f"the estimate is {disk_bytes} of {free_bytes} free bytes; preload: exit {preload.exit_code}; "
        f"fetch: {fetch.format_outcome()}"
    ),
)
