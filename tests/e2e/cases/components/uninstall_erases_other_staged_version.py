"""The uninstall of a pack erases the staged update of the game if that has no statement, without a message.

Promise: `uninstall` removes the component "and its staged version" (docs/cli.md, docs/components.md).
Trigger: `uninstall` of a pack between `fetch --stage` of the game and `commit`.
Expected: `commit` installs the update, unless the uninstall is refused. With CONTROL=1, the game has a
statement.
"""

from read_faults import read_output_files
from harness import report_result
from installation import ComponentNetwork
from operations import IS_CONTROL
from statements import set_components

trees = ComponentNetwork()
set_components({f"game/{number}": "game" if IS_CONTROL else None for number in (1, 2)})
trees.publish_tree("game/1", {"game.bin": b"old"})
trees.publish_tree("game/2", {"game.bin": b"new"})
trees.publish_component("pack/1", {"pack.bin": b"pack"})
trees.set_channel("stable", "game/1")
trees.install_components("stable", "pack/1")
trees.set_channel("stable", "game/2")
trees.stage_components("stable")
trees.uninstall_component("pack")
commit, files = trees.run_offline_command("commit"), read_output_files()
report_result(
    files["game.bin"] == b"new", f"expected the new game.bin, got {files}; commit: {commit.format_outcome()}"
)
