"""Detects this fault: the update from 26.09 to 26.10 keeps the old archives in a copied installation, if
release 3e2d03f has published the versions. The search for the base tries 26.9 instead of 26.09.

Expected: the output has only the files of the update. CONTROL=1 uses 26.08 and 26.09. The script reads the
earlier program's path from RANKCAST_3E2D03F.

No record states that the old files are of the same component, so they may also stay with a warning.
"""

from harness import require_success
from operations import IS_CONTROL, get_release_binary
from outputs import report_unstated_update
from tree_network import Executable, TreeNetwork, generate_bytes, write_tree


def make_game(directory):
    archives = {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(5)}
    return {"game": Executable(generate_bytes(directory)), "license": b"text", **archives}


trees = TreeNetwork()
base_label, label = ("26.08", "26.09") if IS_CONTROL else ("26.09", "26.10")
new_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_3E2D03F")
trees.publish_tree(base_label, make_game("old"))
trees.publish_tree(label, make_game("new"), base_label)
trees.network.binary = new_binary
write_tree("starfall", make_game("old"))
fetch = require_success(trees.fetch_tree(label, "starfall"))
report_unstated_update(fetch, "starfall", make_game("new"))
