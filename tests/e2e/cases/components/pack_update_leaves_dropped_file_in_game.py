"""A pack drops a file with which it has displaced the game's. Its old bytes stay in the game, also after its
uninstall.

The game has no statement, which also holds for the record of every installation by a client before 0.5.0.
Pack 1 displaces `textures.pak`. Pack 2 drops the path, and the update keeps the file because the game lists
it. No record has those bytes afterwards, so `uninstall` exits 0 too, and nothing reports that the game needs
a fetch.

Promise: "its uninstall exits 7 until the other is fetched again" (docs/components.md).
Expected: the game's file is back, or the update or the uninstall exits 7 or warns and names the game. With
CONTROL=1, pack 2 keeps the file.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from statements import set_components
from tree_network import list_wrong_files

trees = ComponentNetwork()
files = {"game.bin": b"game", "textures.pak": b"standard"}
set_components({"game/1": None})
trees.publish_tree("game/1", files)
trees.publish_component("hd/1", {"textures.pak": b"hd", "hd.ini": b"1"}, priority=1)
trees.publish_component("hd/2", {**({"textures.pak": b"hd"} if IS_CONTROL else {}), "hd.ini": b"2"}, "hd/1")
trees.install_components("game/1", "hd/1")
commands = [trees.fetch_component("hd/2"), trees.uninstall_component("hd")]
wrong_paths = list_wrong_files(OUTPUT, files)
is_reported = any(command.exit_code == 7 or "game/1" in command.stderr for command in commands)
report_result(is_reported or not wrong_paths,
              f"expected the game's files or a report, got wrong files {wrong_paths}; "
              + "; ".join(f"{command.kind}: {command.format_outcome()}" for command in commands))
