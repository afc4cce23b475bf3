"""Detects this fault: an expansion's update that skips versions keeps the old files, if release 3e2d03f has
published them, each with its predecessor as `--base`.

Expected: the output has only the files of the game and moon/4. CONTROL=1 omits the game's fetch. The script
reads the earlier program's path from RANKCAST_3E2D03F.

No record states that the old files are of the same component, so they may also stay with a warning.
"""

from harness import require_success
from operations import IS_CONTROL, get_release_binary
from outputs import report_unstated_update
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
game = make_game(1, "data")
expected_files = {**({} if IS_CONTROL else game), "moon.json": b"4", **make_archives("moon4")}
trees.publish_tree("game", game)
new_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_3E2D03F")
for number in range(1, 5):
    trees.publish_tree(f"moon/{number}", {"moon.json": b"%d" % number, **make_archives(f"moon{number}")},
                       f"moon/{number - 1}" if number > 1 else None)
trees.network.binary = new_binary
for label in ("moon/1", "moon/4") if IS_CONTROL else ("game", "moon/1", "moon/4"):
    fetch = require_success(trees.fetch_tree(label, "starfall"))
report_unstated_update(fetch, "starfall", expected_files)
