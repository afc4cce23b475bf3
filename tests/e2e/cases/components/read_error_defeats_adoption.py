"""The update of another downloader's directory keeps the dropped files for good and exits 0, if one read
fails.

Promise: a fetch replaces the earlier version whose hashes all match (docs/components.md).
Trigger: EIO in one `pread` of the fetch; the case tries each in turn.
Expected: an error, or only the new files. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults
from installation import OUTPUT, ComponentNetwork
from tree_network import write_tree

trees = ComponentNetwork()
old_files, new_files = {"game.bin": b"old", "dropped.dll": b"dropped"}, {"game.bin": b"new"}
trees.publish_component("game/1", old_files)
trees.publish_component("game/2", new_files, "game/1")
write_tree(OUTPUT, old_files)
report_read_faults(
    lambda environment: trees.fetch_component("game/2", environment=environment), "pread ", new_files
)
