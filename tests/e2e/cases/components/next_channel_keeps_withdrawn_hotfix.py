"""`fetch NEXT --preload --wait` exits 0 and keeps a hotfix that the studio has rolled back and unpublished.

Promise: docs/components.md: "A channel of preloads never undoes a hotfix" protects a version that the studio
has shipped. Here no channel has that version, and its name exits 4. docs/launcher-guide.md: exit 0 means that
the requested version is installed.
Trigger: the console installs the hotfix 2.1 from the live channel. The studio sets that channel to 2.0, and
unpublishes 2.1.
Expected: the fetch of the next channel installs 2.0, or fails. With CONTROL=1, the console fetches the live
channel.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, generate_bytes, list_wrong_files

RELEASE_FILES = {"game.bin": generate_bytes(1), "data.pak": generate_bytes(2)}

trees = ComponentNetwork()
trees.publish_component("game/2.0", RELEASE_FILES)
trees.publish_component("game/2.1", {**RELEASE_FILES, "game.bin": generate_bytes(3)}, "game/2.0")
trees.set_channel("next", "game/2.0")
trees.set_channel("live", "game/2.1")
trees.install_components("live")
trees.set_channel("live", "game/2.0")
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/game/2.1", trees.origins))
fetch = trees.fetch_component("live" if IS_CONTROL else "next", "--preload", "--wait")
wrong_paths = list_wrong_files(OUTPUT, RELEASE_FILES)
report_result(fetch.exit_code != 0 or not wrong_paths, f"{fetch.format_outcome()}; later_version is "
              f"{fetch.result.get('later_version')}; files of the withdrawn version: {wrong_paths}")
