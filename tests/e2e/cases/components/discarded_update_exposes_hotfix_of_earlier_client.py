"""After an unfinished update of a 0.4.0 installation, the channel of preloads undoes the installed hotfix.

The update identifies the record as a cached predecessor, and saves it with a statement that has no
predecessors and no name. The update is staged and discarded. Set
RANKCAST_342685E3 to the `rankcast` of 0.4.0.

Promise: "a channel of preloads never undoes a hotfix" (docs/components.md).
Expected: the hotfix game/2 stays. CONTROL=1 omits the update.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, get_release_binary
from tree_network import list_wrong_files

trees = ComponentNetwork()
hotfix = {"game.bin": b"hotfix"}
trees.publish_component("game/1", {"game.bin": b"release"})
trees.publish_component("game/2", hotfix, "game/1")
trees.set_channel("next", "game/1")
trees.set_channel("stable", "game/2")
current_binary = trees.network.binary
trees.network.binary = get_release_binary("RANKCAST_342685E3")
trees.install_components("stable")
trees.network.binary = current_binary
trees.publish_component("game/3", {"game.bin": b"second hotfix"}, "game/2")
trees.set_channel("stable", "game/3")
if not IS_CONTROL:
    trees.stage_components("stable")
    require_success(trees.run_offline_command("discard"))
fetch = trees.fetch_component("next", "--preload", "--wait")
wrong_paths = list_wrong_files(OUTPUT, hotfix)
report_result(not wrong_paths,
              f"expected the hotfix, got wrong files {wrong_paths}; {fetch.format_outcome()}")
