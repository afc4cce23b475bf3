"""While a disk inside the output is not mounted, an expansion is installed below its mount point, and then
the game too.

Only the records of the fetched component are checked for mount points. The expansion's file also makes the
directory non-empty, which disables the check for the game. Both fetches exit 0. Once the disk returns, the
game has a new program with old data, and the expansion is missing.

Promise: "a fetch and `recover` exit 6 while a disk that was mounted inside the output is missing"
(docs/updates.md).
Expected: with the disk mounted again, each installed component passes `verify`. CONTROL=1 keeps it mounted.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1", "data/levels.pak": b"levels 1"})
trees.publish_component("game/2", {"game.bin": b"build 2", "data/levels.pak": b"levels 2"}, "game/1")
trees.publish_component("moon/1", {"data/moon.pak": b"moon"})
volume = Volume("ext4", OUTPUT / "data", 50 << 20)
trees.install_components("game/1")
if not IS_CONTROL:
    volume.unmount_image()
exit_codes = [trees.fetch_component(label).exit_code for label in ("moon/1", "game/2")]
if not IS_CONTROL:
    volume.mount_image()
damaged_labels = [
    label for label in trees.list_installed_labels() if trees.verify_tree(label, OUTPUT).exit_code != 0
]
report_result(
    not damaged_labels, f"expected no damaged component, got {damaged_labels} after the exits {exit_codes}"
)
