"""Detects this fault: game-2, a pack without a program that overwrites the archives of its `--base` game-1,
deletes the game's program.

Expected: the program stays. CONTROL=1 names the pack textures-2.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(seed):
    return {f"data/{index}.pak": generate_bytes(10 * seed + index) for index in range(8)}


trees = TreeNetwork()
pack_label = "textures-2" if IS_CONTROL else "game-2"
trees.publish_tree("game-1", {"game": Executable(generate_bytes("game")), **make_archives(1)})
trees.publish_tree(pack_label, make_archives(2), "game-1")
for label in ("game-1", pack_label):
    require_success(trees.fetch_tree(label, "starfall"))
has_program = "game" in read_tree("starfall")
report_result(has_program, f"expected the game's program to exist after exit 0, got {has_program}")
