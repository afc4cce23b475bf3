"""Detects this fault: after `--stage` of an expansion that is up to date, `--stage` of its game exits 6.

Expected: exit 0, and `commit` installs the game's update. CONTROL=1 does not stage the expansion.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
game, expansion = {"game": Executable(generate_bytes(2))}, {"dlc/moon.pak": generate_bytes(3)}
trees.publish_tree("game/1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("game/2", game, "game/1")
trees.publish_tree("moon/1", expansion)
for label in ("game/1", "moon/1"):
    require_success(trees.fetch_tree(label, "starfall"))
if not IS_CONTROL:
    require_success(trees.fetch_tree("moon/1", "starfall", ["--stage"]))
stage = trees.fetch_tree("game/2", "starfall", ["--stage"])
require_success(run_output_command(trees, "commit", "starfall"))
wrong_paths = list_wrong_files("starfall", {**game, **expansion})
report_result(not wrong_paths, f"expected no wrong file, got {wrong_paths} after {stage.format_outcome()}")
