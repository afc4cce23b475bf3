"""`commit` installs an older staged version over a newer installation that has replaced the output.

Promise: docs/components.md: a copied directory "updates like the original". docs/cli.md: the installation of
a component erases its staged version, and `commit` installs no version whose channel has moved.
Trigger: 2.0 is staged. The channel moves to 3.0, and the player copies a friend's installation of it over the
output. The launcher then runs `commit`, as after each exit of the game.
Expected: the output keeps 3.0. With CONTROL=1, the console fetches 3.0 instead.
"""

import shutil
from pathlib import Path

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, read_tree
from tree_network import generate_bytes

FILES = {
    version: {
        "game.bin": generate_bytes(version),
        "data.pak": generate_bytes(0),
        f"map{version}.pak": generate_bytes(10 + version),
    }
    for version in (1, 2, 3)
}

trees = ComponentNetwork()
for version, files in FILES.items():
    trees.publish_component(f"game/{version}.0", files, f"game/{version - 1}.0" if version > 1 else None)
trees.set_channel("live", "game/1.0")
trees.install_components("live")
trees.set_channel("live", "game/2.0")
trees.stage_components("live")
trees.set_channel("live", "game/3.0")
if IS_CONTROL:
    trees.install_components("live")
else:
    Path("friend").mkdir()
    require_success(trees.fetch_tree("live", "friend/starfall"))
    shutil.rmtree(OUTPUT)
    shutil.copytree("friend/starfall", OUTPUT)
commit = trees.run_offline_command("commit")
files = read_tree(OUTPUT)
report_result(
    files == FILES[3],
    (
        f"commit ends with {commit.format_outcome()}; installed: {trees.list_installed_labels()}; "
        f"files: {sorted(files)}"
    ),
)
