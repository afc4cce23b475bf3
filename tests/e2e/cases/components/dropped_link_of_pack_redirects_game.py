"""A game update writes outside the output through a link that a pack has published, and displaces a file
there.

Pack 1 replaces the game's empty `logs/` with a link. Pack 2 drops the link, which stays because the game
lists the path. No record has the link afterwards, so it counts as a directory that the player has moved.

Promise: "no path of a version leads outside the output ... and the directories that the player has moved"
(docs/guarantees.md, P1).
Expected: the directory outside the output is unchanged. With CONTROL=1, pack 2 keeps the link.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, read_tree
from tree_network import SymbolicLink, write_tree

trees = ComponentNetwork()
outside_files = {"readme.txt": b"the player's file"}
outside_directory = write_tree(OUTPUT.with_name("shared"), outside_files)
link = {"logs": SymbolicLink("../shared")}
trees.publish_component("game/1", {"game.bin": b"build 1"}, empty_directories=["logs"])
trees.publish_component("game/2", {"game.bin": b"build 2", "logs/readme.txt": b"published"}, "game/1")
trees.publish_component("tools/1", {"editor.bin": b"1", **link})
trees.publish_component("tools/2", {"editor.bin": b"2", **(link if IS_CONTROL else {})}, "tools/1")
trees.install_components("game/1")
exit_codes = [trees.fetch_component(label).exit_code for label in ("tools/1", "tools/2", "game/2")]
files = read_tree(outside_directory)
report_result(
    files == outside_files, f"expected {outside_files} outside the output, got {files}; exits {exit_codes}"
)
