"""After a killed `commit`, the fetch of another component deletes a staged file, and every later `commit`
exits 6.

Promise: docs/components.md: each component has its own staged version, which `commit` installs offline.
Trigger: a pack overrides one file of the staged game. `commit` is killed after it has moved that file to
`.rankcast-overridden`, and before it has written its log. The player then installs a language pack.
Expected: the next `commit` installs 2.0. With CONTROL=1, the first `commit` does not run.
"""

from harness import report_result, require_condition
from installation import ComponentNetwork, build_rename_fault
from operations import IS_CONTROL
from tree_network import generate_bytes

trees = ComponentNetwork()
trees.publish_component("game/1.0", {"game.bin": generate_bytes(1), "textures.pak": generate_bytes(2)})
trees.publish_component(
    "game/2.0", {"game.bin": generate_bytes(3), "textures.pak": generate_bytes(4)}, "game/1.0"
)
trees.publish_component("hd/1.0", {"textures.pak": generate_bytes(5)}, priority=1)
trees.publish_component("french/1.0", {"french.pak": generate_bytes(6)})
trees.install_components("game/1.0", "hd/1.0")
trees.stage_components("game/2.0")
if not IS_CONTROL:
    environment = build_rename_fault("commit.removing", should_kill=True)
    killed_commit = trees.run_offline_command("commit", environment)
    require_condition(
        killed_commit.exit_code == -9, f"commit was not killed: {killed_commit.format_outcome()}"
    )
trees.install_components("french/1.0")
commit = trees.run_offline_command("commit")
labels = trees.list_installed_labels()
report_result(
    commit.exit_code == 0 and "game/2.0" in labels,
    f"commit ends with {commit.format_outcome()}; installed: {labels}",
)
