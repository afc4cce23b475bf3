"""`fetch NEXT --preload --wait --stage` replaces a staged hotfix by its base, and `commit` exits 0 without
the hotfix.

Promise: "a channel of preloads never undoes a hotfix" (docs/components.md).
Trigger: the launcher has staged the hotfix through `stable`, and then waits on `next`, which has the
installed release.
Expected: the hotfix after `commit`. With CONTROL=1, the launcher does not wait on `next`.
"""

from read_faults import read_output_files
from harness import report_result, require_success
from installation import ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
hotfix = {"game.bin": b"hotfix"}
trees.publish_component("game/1", {"game.bin": b"release"})
trees.set_channel("next", "game/1")
trees.install_components("next")
trees.publish_component("game/2", hotfix, "game/1")
trees.set_channel("stable", "game/2")
trees.stage_components("stable")
if not IS_CONTROL:
    require_success(trees.fetch_component("next", "--preload", "--wait", "--stage"))
commit, files = trees.run_offline_command("commit"), read_output_files()
report_result(files == hotfix, f"expected {hotfix}, got {files}; commit: {commit.format_outcome()}")
