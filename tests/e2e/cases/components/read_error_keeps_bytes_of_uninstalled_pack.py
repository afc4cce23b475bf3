"""`uninstall` exits 0, leaves the pack's bytes in the game's file and deletes the game's stored copy, if one
read fails.

Promise: "the next one returns when the supplier ... is uninstalled" (docs/components.md).
Trigger: EIO in one `pread` of the command; the case tries each in turn.
Expected: an error, or the game's file. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults, run_uninstall
from installation import ComponentNetwork

trees = ComponentNetwork()
game = {"game.bin": b"game", "textures.pak": b"textures of the game"}
trees.publish_component("game/1", game)
trees.publish_component("pack/1", {"textures.pak": b"textures of the pack"}, priority=1)
trees.install_components("game/1", "pack/1")
report_read_faults(lambda environment: run_uninstall(trees, "pack", environment), "pread ", game)
