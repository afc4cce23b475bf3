"""After a rolled-back commit, `uninstall` does not erase the component's staged version, and erases that of
the game.

Updates of a texture pack and of the game, whose file the pack overrides, are staged. The commit of the game
fails with EIO and rolls back. Its log now has the overlay, so it is not parked, and the parked pack is not
found. `uninstall` of the pack erases the staged game instead, and the next `commit` installs the pack again.

Promise: `uninstall` "removes its staged version", "after a rollback the version stays staged" (docs/cli.md).
Expected: only game 2 after `uninstall` and `commit`. CONTROL=1 omits the failing commit.
"""

from harness import report_result, require_condition, require_success
from installation import ComponentNetwork, build_rename_fault
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"textures.pak": b"standard", "game.bin": b"build 1"})
trees.publish_component(
    "game/2", {"textures.pak": b"standard", "game.bin": b"build 2", "new.dat": b"2"}, "game/1"
)
trees.publish_component("hd/1", {"textures.pak": b"hd 1"}, priority=1)
trees.publish_component("hd/2", {"textures.pak": b"hd 2"}, "hd/1")
trees.install_components("game/1", "hd/1")
trees.stage_components("hd/2", "game/2")
if not IS_CONTROL:
    failure = trees.run_offline_command("commit", build_rename_fault("/new.dat"))
    require_condition(failure.exit_code == 6, f"expected exit 6 from commit, got {failure.format_outcome()}")
require_success(trees.uninstall_component("hd"))
commit = trees.run_offline_command("commit")
labels = trees.list_installed_labels()
report_result(labels == ["game/2"], f"expected ['game/2'], got {labels}; commit: {commit.format_outcome()}")
