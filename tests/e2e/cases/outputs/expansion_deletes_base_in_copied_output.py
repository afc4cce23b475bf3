"""Detects this fault: in an output without its state directory, an expansion deletes the files of its
`--base` if it changes that game's program.

Expected: the game keeps its archive. CONTROL=1 leaves the program out of the expansion.
"""

from pathlib import Path

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes, write_tree

trees = TreeNetwork()
game = {"game": Executable(generate_bytes(1)), "license": b"text", "world.pak": generate_bytes(2)}
program = {} if IS_CONTROL else {"game": Executable(generate_bytes(3))}
trees.publish_tree("game/1", game)
trees.publish_tree("moon/1", {**program, "license": b"text", "moon.pak": generate_bytes(4)}, "game/1")
write_tree("starfall", game)
require_success(trees.fetch_tree("moon/1", "starfall"))
has_archive = Path("starfall/world.pak").exists()
report_result(has_archive, f"expected the game's archive to exist after exit 0, got {has_archive}")
