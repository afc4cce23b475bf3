"""On an installation of 0.4.0, `commit` erases a staged rollback, exits 4, and keeps the bad build.

Set RANKCAST_342685E3 to the `rankcast` of 0.4.0. The channel rolls back after the launcher's upgrade.

Promise: `commit` installs the staged version (docs/updates.md), and one fetch rolls back.
Expected: game/1 after `fetch --stage` and `commit`. With CONTROL=1, the current client installs game/2.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, get_release_binary
from tree_network import list_wrong_files

trees = ComponentNetwork()
good_build = {"game.bin": b"good", "text.pak": b"english"}
trees.publish_component("game/1", good_build)
trees.publish_component("game/2", {**good_build, "game.bin": b"bad"}, "game/1")
trees.set_channel("stable", "game/2")
current_binary = trees.network.binary
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_342685E3")
trees.install_components("stable")
trees.network.binary = current_binary
trees.set_channel("stable", "game/1")
trees.stage_components("stable")
commit = trees.run_offline_command("commit")
wrong_paths = list_wrong_files(OUTPUT, good_build)
report_result(
    commit.exit_code == 0 and not wrong_paths,
    f"expected game/1, got wrong files {wrong_paths}; commit: {commit.format_outcome()}",
)
