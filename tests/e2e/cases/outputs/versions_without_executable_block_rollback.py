"""Detects this fault: after an update that has turned a file into a directory, the
old files stay, and every fetch of the previous version exits 6, if no file has an executable bit, as in a
build for Windows.

Expected: the rollback exits 0, and the output has only the files of version 1.0. CONTROL=1 gives the
program an executable bit.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_version(number, files):
    program = generate_bytes(number)
    return {"game.exe": Executable(program) if IS_CONTROL else program, "a.pak": generate_bytes(9), **files}


trees = TreeNetwork()
first_version = create_version(1, {"b.pak": generate_bytes(3), "config": b"1"})
trees.publish_tree("1.0", first_version)
trees.publish_tree("1.1", create_version(2, {"c.pak": generate_bytes(4), "config/main": b"2"}))
for label in ("1.0", "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
rollback = trees.fetch_tree("1.0", "starfall")
report_result(
    rollback.exit_code == 0 and set(read_tree("starfall")) == set(first_version),
    f"expected exit 0 and only version 1.0, got {sorted(read_tree('starfall'))}, {rollback.format_outcome()}",
)
