"""`fetch CHANNEL --preload --wait` exits 0 and names a later version, although the output has no file of it.

A hotfix is installed, and the player deletes the entries of the output. The record in `OUTPUT.rankcast`
remains. The fetch trusts it, reads no file and installs nothing. It does install the target if the output
itself is deleted.

Promise: `later_version` "names the installed version" (docs/components.md) and docs/launcher-guide.md ("Exit
0 means that every file is verified and durable").
Expected: one whole version, or an error. CONTROL=1 deletes the output itself.
"""

import shutil

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import list_wrong_files

trees = ComponentNetwork()
release, hotfix = {"game.bin": b"release"}, {"game.bin": b"hotfix"}
trees.publish_component("game/1", release)
trees.publish_component("game/2", hotfix, "game/1")
trees.set_channel("next", "game/1")
trees.install_components("game/2")
shutil.rmtree(OUTPUT)
if not IS_CONTROL:
    OUTPUT.mkdir()
fetch = trees.fetch_component("next", "--preload", "--wait")
is_whole = any(not list_wrong_files(OUTPUT, files) for files in (release, hotfix))
report_result(
    is_whole or fetch.exit_code in (6, 7),
    (
        f"expected a whole version or an error, got {fetch.format_outcome()}, later_version"
        f" {fetch.result.get('later_version')} and the entries"
        f" {sorted(path.name for path in OUTPUT.iterdir())}"
    ),
)
