"""After the restore of a backup, `verify` and the repairing fetch exit 0 although a file of the game is
damaged.

The backup predates a texture pack, but `OUTPUT.rankcast` keeps the pack's record. The game's own
`textures.pak` thus counts as overridden. The next fetch copies it to `.rankcast-overridden`, and later
commands check only that copy.

Promise: "a copied or restored directory with a statement updates like the original", docs/components.md,
docs/updates.md.
Expected: `verify` exits 7, and a fetch repairs the file or fails. CONTROL=1 never installs the pack.
"""

import shutil

from harness import flip_bit, report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
files = {"game.bin": generate_bytes(1), "textures.pak": generate_bytes(2)}
trees.publish_component("game/1", files)
trees.publish_component("hd/1", {"textures.pak": generate_bytes(3), "hd.ini": b"enabled"}, priority=1)
trees.install_components("game/1")
shutil.copytree(OUTPUT, "backup")
if not IS_CONTROL:
    trees.install_components("hd/1")
shutil.rmtree(OUTPUT)
shutil.copytree("backup", OUTPUT)
trees.install_components("game/1")
flip_bit(OUTPUT / "textures.pak", 5000)
verification = trees.verify_tree("game/1", OUTPUT)
repair = trees.fetch_component("game/1")
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(verification.exit_code == 7 and (repair.exit_code != 0 or not wrong_paths),
              f"expected verify exit 7 and a repair, got verify exit {verification.exit_code}, fetch exit "
              f"{repair.exit_code}, wrong files {wrong_paths} and components {trees.list_installed_labels()}")
