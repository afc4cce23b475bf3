"""After a backup is copied over the output, the next update keeps a dropped file for ever, without a warning.

The backup has version 1, and the output version 2, which adds a plug-in. The restored `.rankcast-components`
erases the record of version 2, although the copy has not removed its files.

Promise: "a copied or restored directory with a statement updates like the original" (docs/components.md).
Expected: the update to version 3 deletes the unmodified plug-in. CONTROL=1 omits the restore.
"""

import shutil

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1"})
trees.publish_component("game/2", {"game.bin": b"build 2", "faulty.dll": b"faulty"}, "game/1")
trees.publish_component("game/3", {"game.bin": b"build 3"}, "game/2")
trees.install_components("game/1")
shutil.copytree(OUTPUT, "backup")
trees.install_components("game/2")
if not IS_CONTROL:
    shutil.copytree("backup", OUTPUT, dirs_exist_ok=True)
trees.install_components("game/3")
has_plugin = (OUTPUT / "faulty.dll").exists()
report_result(not has_plugin, f"the plug-in {'stays' if has_plugin else 'is deleted'}")
