"""An update of a directory that 0.4.0 has installed keeps the dropped files and exits 0, if one `stat` fails.

Its warning blames the publisher. Set RANKCAST_342685E3 to the `rankcast` of 0.4.0.

Promise: such an installation is replaced if its files are those of an ancestor (docs/components.md).
Trigger: EIO in one `stat` of the output directory; the case tries each in turn.
Expected: an error, or only the new files. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults
from installation import OUTPUT, ComponentNetwork
from operations import get_release_binary

trees = ComponentNetwork()
new_files = {"game.bin": b"new"}
trees.publish_component("game/1", {"game.bin": b"old", "dropped.dll": b"dropped"})
trees.publish_component("game/2", new_files, "game/1")
current_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_342685E3")
trees.install_components("game/1")
trees.network.binary = current_binary
report_read_faults(
    lambda environment: trees.fetch_component("game/2", environment=environment), f"{OUTPUT}\n", new_files
)
