"""A fetch of an expansion removes the marker of an interrupted game update, if the output has lost its state
directory.

The game's update is killed during its commit, and the player moves the output without `OUTPUT.rankcast`.
`recover` exits 7, and says that a fetch of any version repairs it. After a fetch of the unchanged expansion,
`recover` exits 0, although the game has one new file and lacks another.

Promise: the output is one version or has `.rankcast-updating` (docs/updates.md, docs/components.md).
Expected: a whole game, or `recover` exits 7. CONTROL=1 also moves the state directory.
"""

from pathlib import Path

from harness import report_result, require_condition
from installation import OUTPUT, ComponentNetwork, build_rename_fault
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import list_wrong_files

trees = ComponentNetwork()
versions = [
    {"game.bin": f"build {number}".encode(), "levels.pak": f"levels {number}".encode()} for number in (1, 2)
]
trees.publish_component("game/1", versions[0])
trees.publish_component("game/2", versions[1], "game/1")
trees.publish_component("moon/1", {"moon.pak": b"moon"})
trees.install_components("game/1", "moon/1")
killed = trees.fetch_component("game/2", environment=build_rename_fault("/levels.pak", should_kill=True))
require_condition(killed.exit_code == -9, f"expected a killed fetch, got {killed.format_outcome()}")
moved_output = OUTPUT.rename(OUTPUT.with_name("moved"))
if IS_CONTROL:
    Path(f"{OUTPUT}.rankcast").rename(f"{moved_output}.rankcast")
fetch = trees.fetch_tree("moon/1", moved_output)
recovery = run_output_command(trees, "recover", moved_output)
wrong_paths = [list_wrong_files(moved_output, files) for files in versions]
report_result(
    recovery.exit_code == 7 or [] in wrong_paths,
    (
        f"expected a whole game or exit 7 from recover, got fetch exit {fetch.exit_code}, recover exit "
        f"{recovery.exit_code} and the wrong files {wrong_paths} of versions 1 and 2"
    ),
)
