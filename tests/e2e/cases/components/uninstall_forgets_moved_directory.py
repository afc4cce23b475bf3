"""After the uninstall of a component with a moved directory, each fetch that needs the directory exits 6.

`uninstall` keeps the player's link, but deletes the only record that has listed its directory. The link then
blocks the reinstallation, and the update of any other component that adds the directory, until the player
deletes it.

Promise: docs/guarantees.md and docs/updates.md (a moved directory "is updated through the link"; a fetch
refuses a link only if "no installed version has listed that directory").
Expected: the reinstallation exits 0. CONTROL=1 does not move the directory.
"""

import shutil
from pathlib import Path

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import list_wrong_files

trees = ComponentNetwork()
files = {"content/moon.pak": b"moon"}
trees.publish_component("game/1", {"game.bin": b"game"})
trees.publish_component("moon/1", files)
trees.install_components("game/1", "moon/1")
if not IS_CONTROL:
    shutil.move(OUTPUT / "content", "moved")
    (OUTPUT / "content").symlink_to(Path("moved").absolute())
require_success(trees.uninstall_component("moon"))
fetch = trees.fetch_component("moon/1")
report_result(fetch.exit_code == 0 and not list_wrong_files(OUTPUT, files),
              f"expected exit 0, got {fetch.format_outcome()}")
