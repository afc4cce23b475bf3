"""An update or uninstall exits 0 without a warning, and leaves a dropped file that the player may not read.

Promise: docs/updates.md, Files that a fetch changes, such a file is "displaced if it is unreadable".
Trigger: a virus scanner has given one file to root, with mode 0600. The player still owns its directory.
Expected: the file leaves its path, or the update fails. CONTROL=1 gives it mode 0644.
"""

import os

from harness import report_result, run_tool
from installation import OUTPUT, ComponentNetwork
from platform_support import IS_CONTROL

network = ComponentNetwork()
network.allow_unprivileged_users()
network.publish_component("game/1", {"game": b"1", "plugins/old.so": b"plugin"})
network.publish_component("game/2", {"game": b"2"}, "game/1")
network.install_components("game/1")
run_tool(f"chown -R 1000:1000 {OUTPUT.parent}")
dropped_path = OUTPUT / "plugins/old.so"
os.chown(dropped_path, 0, 0)
dropped_path.chmod(0o644 if IS_CONTROL else 0o600)
update = network.fetch_component("game/2", prefix="setpriv --reuid=1000 --regid=1000 --clear-groups",
                                 environment={"XDG_STATE_HOME": str(OUTPUT.parent.absolute() / "state")})
report_result(not dropped_path.exists() or update.exit_code != 0,
              f"{update.format_outcome()}; {dropped_path} exists: {dropped_path.exists()}")
