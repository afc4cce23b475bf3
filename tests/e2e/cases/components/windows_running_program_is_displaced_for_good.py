"""On Windows, each update beside the running game keeps its old program for good, as a file of the player.

Promise: docs/updates.md: only "other bytes" than the published ones are displaced.
Trigger: game.exe of 1.0 runs during the update to 2.0. Windows allows its rename, but not its deletion.
Expected: no command reports a displaced file, and the old program is gone after the game's exit and another
fetch. The update may instead exit 6. With CONTROL=1, the game has exited before. Needs `scripts/cross-build
windows-x86_64`.
"""

from pathlib import Path

from harness import report_result, require_success
from installation import OUTPUT
from windows_components import WindowsComponentNetwork
from operations import IS_CONTROL
from outputs import find_files_with_content

trees = WindowsComponentNetwork()
old_program = Path(trees.game_program).read_bytes()
trees.publish_component("game/1.0", {"game.exe": old_program})
trees.publish_component("game/2.0", {"game.exe": old_program + b"2.0"}, "game/1.0")
trees.install_components("game/1.0")

game = trees.start_game(program=OUTPUT / "game.exe")
if IS_CONTROL:
    game.communicate()
update = trees.fetch_component("game/2.0")
if not IS_CONTROL:
    game.communicate()
require_success(trees.fetch_component("game/2.0"))
copies = [str(path) for path in find_files_with_content(OUTPUT.parent, old_program)]
report_result(not copies and not update.result.get("displaced"),
              f"the update ends with {update.format_outcome()}; copies of the old program: {copies}")
