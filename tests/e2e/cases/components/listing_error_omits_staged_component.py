"""`commit` exits 0 after it has installed only one of two staged components, if one directory listing fails.

Promise: "`commit` installs all staged versions" (docs/components.md).
Trigger: EIO in one `opendir` of the command; the case tries each in turn.
Expected: an error, or both new versions. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults
from installation import ComponentNetwork

trees = ComponentNetwork()
for component in ("game", "pack"):
    trees.publish_component(f"{component}/1", {f"{component}.bin": b"old"})
    trees.publish_component(f"{component}/2", {f"{component}.bin": b"new"}, f"{component}/1")
trees.install_components("game/1", "pack/1")
trees.stage_components("game/2", "pack/2")
report_read_faults(lambda environment: trees.run_offline_command("commit", environment), "opendir ",
                   {"game.bin": b"new", "pack.bin": b"new"})
