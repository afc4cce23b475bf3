"""A pack of lower priority clears the executable bit of the game's program, and its uninstall does not
restore it.

Both components list `start.sh` with the same bytes. The pack, built on a file system without modes, lacks the
executable bit. Equal bytes do not count as an override, so the last fetch sets the mode.

Promise: "the highest priority supplies it ... whatever the order of the fetches" (docs/components.md).
Expected: `start.sh` is executable after the fetch of the pack and after its uninstall. With CONTROL=1, the
pack's file has other bytes.
"""

import os

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import Executable

SCRIPT = b"#!/bin/sh\nexec ./game.bin\n"

trees = ComponentNetwork()
trees.publish_component(
    "game/1", {"start.sh": Executable(SCRIPT), "game.bin": Executable(b"game")}, priority=10
)
trees.publish_component("french/1", {"start.sh": SCRIPT + b"\n" if IS_CONTROL else SCRIPT, "fr.pak": b"fr"})
trees.install_components("game/1", "french/1")
is_executable_beside_pack = os.access(OUTPUT / "start.sh", os.X_OK)
require_success(trees.uninstall_component("french"))
is_executable_after_uninstall = os.access(OUTPUT / "start.sh", os.X_OK)
verification = trees.verify_tree("game/1", OUTPUT)
report_result(
    is_executable_beside_pack and is_executable_after_uninstall and verification.exit_code == 0,
    (
        f"expected an executable start.sh, got {is_executable_beside_pack} beside the pack and "
        f"{is_executable_after_uninstall} after its uninstall; verify: {verification.format_outcome()}"
    ),
)
