"""`fetch NEXT --preload --wait` replaces the installed hotfix by its base and exits 0, if one `stat` of the
output fails.

Promise: "a channel of preloads never undoes a hotfix" (docs/components.md).
Trigger: EIO in one `stat` of the output directory; the case tries each in turn.
Expected: an error, or the hotfix. With CONTROL=1, no call fails.
"""

from read_faults import report_read_faults
from installation import OUTPUT, ComponentNetwork

trees = ComponentNetwork()
hotfix = {"game.bin": b"hotfix"}
trees.publish_component("game/1", {"game.bin": b"release"})
trees.publish_component("game/2", hotfix, "game/1")
trees.set_channel("next", "game/1")
trees.set_channel("stable", "game/2")
trees.install_components("stable")
report_read_faults(
    lambda environment: trees.fetch_component("next", "--preload", "--wait", environment=environment),
    f"{OUTPUT}\n",
    hotfix,
)
