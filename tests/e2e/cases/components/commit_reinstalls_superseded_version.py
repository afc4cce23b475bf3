"""A later fetch does not erase the staged version of its component, and `commit` then downgrades the
component.

Game 2 is staged, and then a pack without a statement, which parks game 2. A fetch of game 3 finds the pack in
`commit.staged`, and does not look at the parked versions. The next `commit` replaces game 3 with game 2.

Promise: "a later fetch erases a staged version if it installs or stages the same component" (docs/cli.md).
Expected: game 3 after the fetch of game 3 and `commit`. With CONTROL=1, the pack has a statement.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from statements import set_components
from tree_network import list_wrong_files

trees = ComponentNetwork()
versions = {number: {"game.bin": b"build" * number} for number in (1, 2, 3)}
for number, files in versions.items():
    trees.publish_component(f"game/{number}", files, f"game/{number - 1}" if number > 1 else None)
set_components({"pack/1": "pack" if IS_CONTROL else None})
trees.publish_tree("pack/1", {"pack.pak": b"pack"})
trees.install_components("game/1")
trees.stage_components("game/2")
trees.fetch_component("pack/1", "--stage")  # A refusal is a valid fix.
require_success(trees.fetch_component("game/3"))
commit = trees.run_offline_command("commit")
labels, wrong_paths = trees.list_installed_labels(), list_wrong_files(OUTPUT, versions[3])
report_result(
    "game/3" in labels and not wrong_paths and commit.exit_code in (0, 4),
    f"expected game/3, got {labels} with wrong files {wrong_paths}; commit: {commit.format_outcome()}",
)
