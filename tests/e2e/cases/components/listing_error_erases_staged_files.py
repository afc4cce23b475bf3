"""A fetch of the game exits 0 after it has deleted the staged files of a pack, if one directory listing
fails.

The pack stays staged, so each `commit` exits 6 until it is downloaded again.

Promise: a fetch erases only the staged version of the same component (docs/cli.md, docs/components.md).
Trigger: EIO in one `opendir` of the fetch; the case tries each in turn.
Expected: an error, or a `commit` that installs the pack. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults
from installation import ComponentNetwork

trees = ComponentNetwork()
for component in ("game", "pack"):
    trees.publish_component(f"{component}/1", {f"{component}.bin": b"old"})
    trees.publish_component(f"{component}/2", {f"{component}.bin": b"new"}, f"{component}/1")
trees.install_components("game/1", "pack/1")
trees.stage_components("pack/2")
report_read_faults(lambda environment: trees.fetch_component("game/2", environment=environment), "opendir ",
                   {"game.bin": b"new", "pack.bin": b"new"}, lambda: trees.run_offline_command("commit"))
