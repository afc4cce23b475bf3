"""The update of a restored backup keeps the dropped files for good and exits 0, if one read of the records
fails.

Promise: "a copied or restored directory with a statement updates like the original" (docs/components.md).
Trigger: EIO in one `pread` of the fetch; the case tries each in turn.
Expected: an error, or only the new files. With CONTROL=1, no call fails.
"""

import shutil

from read_faults import report_read_faults
from installation import OUTPUT, ComponentNetwork

trees = ComponentNetwork()
new_files = {"game.bin": b"third"}
trees.publish_component("game/1", {"game.bin": b"first", "dropped.dll": b"dropped"})
trees.publish_component("game/2", {"game.bin": b"second"}, "game/1")
trees.publish_component("game/3", new_files, "game/2")
trees.install_components("game/1")
shutil.copytree(OUTPUT, "backup")
trees.install_components("game/2")
shutil.rmtree(OUTPUT)
shutil.copytree("backup", OUTPUT)
report_read_faults(
    lambda environment: trees.fetch_component("game/3", environment=environment), "pread ", new_files
)
