"""`commit` exits 0 and keeps a dropped file for ever, if the player has moved its directory since `fetch
--stage`.

The staged plan does not follow the new link, so it takes the file for missing and cancels its removal.

Promise: docs/updates.md (an unmodified path that only a replaced version lists is deleted; a moved directory
"is updated through the link").
Expected: the plug-in is deleted by `commit`, or by the fetch after a failed one. CONTROL=1 stages after the
move.
"""

import shutil
from pathlib import Path

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1", "plugins/faulty.dll": b"faulty"})
trees.publish_component("game/2", {"game.bin": b"build 2"}, "game/1")
trees.install_components("game/1")
if not IS_CONTROL:
    trees.stage_components("game/2")
shutil.move(OUTPUT / "plugins", "moved")
(OUTPUT / "plugins").symlink_to(Path("moved").absolute())
if IS_CONTROL:
    trees.stage_components("game/2")
commit = trees.run_offline_command("commit")
trees.install_components("game/2")
has_plugin = (OUTPUT / "plugins/faulty.dll").exists()
report_result(
    not has_plugin,
    f"the plug-in {'stays' if has_plugin else 'is deleted'}; commit: {commit.format_outcome()}",
)
