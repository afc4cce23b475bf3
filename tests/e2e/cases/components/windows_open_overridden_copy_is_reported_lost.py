"""On Windows, `uninstall` reports an intact overridden copy as lost while another program has it open.

Promise: docs/components.md: exit 7 means that "that copy is lost", and needs a fetch. docs/platforms.md: an
open file gives exit 6.
Trigger: a scanner has the file in `.rankcast-overridden` open without sharing, for more than 1 s.
Expected: exit 6 or 0. With CONTROL=1, it has the overriding file open. Needs `scripts/cross-build
windows-x86_64`.
"""

from harness import report_result
from installation import OUTPUT
from windows_components import SHARE_NONE, WindowsComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes

trees = WindowsComponentNetwork()
trees.publish_component("game/1.0", {"textures.pak": generate_bytes(1)})
trees.publish_component("hd/1.0", {"textures.pak": generate_bytes(2)}, priority=1)
trees.install_components("game/1.0", "hd/1.0")
trees.start_game(
    OUTPUT / "textures.pak" if IS_CONTROL else next((OUTPUT / ".rankcast-overridden").iterdir()), SHARE_NONE
)
uninstall = trees.uninstall_component("hd")
report_result(uninstall.exit_code in (0, 6), f"expected exit 6 or 0, got {uninstall.format_outcome()}")
