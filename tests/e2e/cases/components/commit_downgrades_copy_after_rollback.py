"""`commit` installs a staged 2 over a copy of 3, if the console has once rolled back from 3.

The check takes each staged version that has inherited the name of the installed one for a rollback.

Promise: `commit` exits 4 if a copy with a later version has replaced the output (the changelog's fix).
Expected: game/3 stays. With CONTROL=1, the console has never had game/3.
"""

import shutil

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
for number in (1, 2, 3):
    trees.publish_component(f"game/{number}", {"game.bin": bytes([number])},
                            number > 1 and f"game/{number - 1}")
require_success(trees.fetch_tree("game/3", "copy"))
trees.install_components(*([] if IS_CONTROL else ["game/3"]), "game/1")
trees.stage_components("game/2")
shutil.rmtree(OUTPUT)
shutil.copytree("copy", OUTPUT)
commit, labels = trees.run_offline_command("commit"), trees.list_installed_labels()
report_result(labels == ["game/3"], f"expected game/3, got {labels}; commit: {commit.format_outcome()}")
