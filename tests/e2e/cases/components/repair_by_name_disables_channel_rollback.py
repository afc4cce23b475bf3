"""After a fetch of the installed version by its name, the channel that has installed it no longer rolls it
back.

`stable` installs game 2. A repair by the version's name, as the error of `uninstall` advises, changes no
file, but replaces the recorded channel. After `stable` is set to game 1, `fetch --preload --wait` exits 0 and
keeps game 2.

Promise: "the channel that has installed the component" does roll back (docs/components.md).
Expected: game 1. CONTROL=1 omits the repair.
"""

from harness import report_result
from installation import ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"good build"})
trees.publish_component("game/2", {"game.bin": b"faulty build"}, "game/1")
trees.set_channel("stable", "game/2")
trees.install_components("stable")
if not IS_CONTROL:
    trees.install_components("game/2")
trees.set_channel("stable", "game/1")
fetch = trees.fetch_component("stable", "--preload", "--wait")
labels = trees.list_installed_labels()
report_result(
    labels == ["game/1"],
    (
        f"expected ['game/1'], got {labels}; exit {fetch.exit_code}, later_version "
        f"{fetch.result.get('later_version')}"
    ),
)
