"""`commit` rolls an interrupted game update back, installs the staged expansion, and exits 0.

The first `commit` is killed while it installs the game. A staged file is then damaged, so the recovery in the
second `commit` rolls back. That result counts as "nothing is staged", which is ignored while a parked version
exists.

Promise: `commit` "installs all staged versions ... and stops at the first error" (docs/components.md).
Expected: exit 0 only if both new versions are installed. CONTROL=1 omits the damage.
"""

from harness import flip_bit, report_result, require_condition
from installation import OUTPUT, ComponentNetwork, build_rename_fault
from operations import IS_CONTROL
from outputs import find_files_with_content
from tree_network import generate_bytes

trees = ComponentNetwork()
new_content = generate_bytes(1)
trees.publish_component("game/1", {"game.bin": b"build 1"})
trees.publish_component("game/2", {"game.bin": b"build 2", "new.pak": new_content}, "game/1")
trees.publish_component("moon/1", {"moon.pak": b"for build 1"})
trees.publish_component("moon/2", {"moon.pak": b"for build 2"}, "moon/1")
trees.install_components("game/1", "moon/1")
trees.stage_components("moon/2", "game/2")
killed = trees.run_offline_command("commit", build_rename_fault("/new.pak", should_kill=True))
require_condition(killed.exit_code == -9, f"expected a killed commit, got {killed.format_outcome()}")
if not IS_CONTROL:
    flip_bit(find_files_with_content(OUTPUT.parent, new_content)[0], 5000)
commit = trees.run_offline_command("commit")
labels = trees.list_installed_labels()
report_result(commit.exit_code in (4, 6, 7) or labels == ["game/2", "moon/2"],
              f"expected an error or both new versions, got exit {commit.exit_code} with {labels}")
