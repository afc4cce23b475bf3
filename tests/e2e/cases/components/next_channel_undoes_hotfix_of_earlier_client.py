"""After the upgrade from 0.4.0, the channel of preloads undoes the installed hotfix, and exits 0.

Both versions have statements, and the client of 0.4.0 has installed the hotfix through `stable`. The upgraded
launcher waits on `next`, which still points to the release. The fetch identifies the record as one of this
component, but does not read its predecessors. Set RANKCAST_342685E3 to the `rankcast` of 0.4.0.

Promise: "a channel of preloads never undoes a hotfix" (docs/components.md).
Expected: the hotfix stays. With CONTROL=1, the current client installs it.
"""

from harness import report_result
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
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_342685E3")
trees.install_components("stable")
trees.network.binary = current_binary
fetch = trees.fetch_component("next", "--preload", "--wait")
wrong_paths = list_wrong_files(OUTPUT, hotfix)
report_result(
    not wrong_paths, f"expected the hotfix, got wrong files {wrong_paths}; {fetch.format_outcome()}"
)
