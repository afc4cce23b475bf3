"""A `commit` of two components that fails in the second leaves one new version beside an old one.

The game and an expansion are staged. The rename of one new file fails with EIO. No marker remains, and
`recover` reports nothing to do.

Promise: "a commit that fails is rolled back" (docs/updates.md). docs/components.md states the limit.
Expected: both old versions or both new ones after `commit` and `recover`. CONTROL=1 omits the error.
"""

from harness import report_result, require_success
from installation import ComponentNetwork, build_rename_fault
from operations import IS_CONTROL

trees = ComponentNetwork()
for component in ("game", "moon"):
    trees.publish_component(f"{component}/1", {f"{component}-1.pak": b"1"})
    trees.publish_component(f"{component}/2", {f"{component}-2.pak": b"2"}, f"{component}/1")
outcomes = []
for failing_component in ("game", "moon"):  # The order of the commits is unspecified.
    require_success(trees.run_offline_command("discard"))
    trees.install_components("game/1", "moon/1")
    trees.stage_components("game/2", "moon/2")
    trees.run_offline_command(
        "commit", None if IS_CONTROL else build_rename_fault(f"/{failing_component}-2.pak")
    )
    require_success(trees.run_offline_command("recover"))
    outcomes.append(trees.list_installed_labels())
report_result(
    all(labels in (["game/1", "moon/1"], ["game/2", "moon/2"]) for labels in outcomes),
    f"expected equal versions after each commit, got {outcomes}",
)
