"""Detects this fault: a first installation exits 0 with other bytes if a program writes to
OUTPUT.rankcast/root after the last check.

Expected: the published bytes, or an exit code other than 0. CONTROL=1 leaves out the write.
"""

import os
from pathlib import Path

from harness import flip_bit, report_result, require_condition, wait_until
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
version = {"game.bin": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)}
trees.publish_tree("1", version)
output = Path("starfall")
fetch = trees.start_fetch(
    "1", output, prefix="strace -f -o /dev/null -e trace=rename -e inject=rename:delay_enter=500000"
)
require_condition(
    wait_until(Path("starfall.rankcast/commit.committed").exists, 30) and not output.exists(),
    "the fetch has not reached commit.committed before the rename of root/",
)
if not os.environ.get("CONTROL"):
    flip_bit(Path("starfall.rankcast/root/world.pak"), 1000)
fetch.wait_for_exit()
wrong_files = list_wrong_files(output, version)
report_result(
    fetch.exit_code != 0 or not wrong_files,
    f"expected the published bytes or a failure, got {fetch.format_outcome()} and wrong files {wrong_files}",
)
