"""`uninstall` exits 0 and leaves the component's preload on the disk, where no command shows it.

An unfinished download stays too. `discard` deletes either, but also the downloads of every other component.

Promise: docs/cli.md, Offline commands, `uninstall` removes the component with its staged version.
Trigger: the next version of an expansion is preloaded.
Expected: under 1 MB stays of its 8 MB. CONTROL=1 stages that version instead.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from platform_support import IS_CONTROL
from tree_network import generate_bytes

network = ComponentNetwork()
network.publish_component("game/1", {"game": b"1"})
network.publish_component("hd/1", {"hd.pak": generate_bytes(1)})
network.publish_component("hd/2", {"hd.pak": generate_bytes(2, 8_000_000)}, "hd/1")
network.install_components("game/1", "hd/1")
require_success(network.fetch_component("hd/2", "--stage" if IS_CONTROL else "--preload"))
require_success(network.uninstall_component("hd"))
size_bytes = sum(path.stat().st_blocks * 512 for path in OUTPUT.parent.rglob("*") if path.is_file())
report_result(
    size_bytes < 1_000_000, f"{size_bytes / 1e6:.1f} MB stay beside {network.list_installed_labels()}"
)
