"""Detects this fault: after one bit of `staged-source` flips, `commit` installs a rolled-back version.

The console stages version 2 by its channel. The studio rolls the channel back, and a preload saves that.

Expected: version 1 stays installed. CONTROL=1 flips no bit.
"""

import os
from pathlib import Path

from harness import flip_bit, report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", "starfall", ["--stage"]))
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall", ["--preload"]))
if not os.environ.get("CONTROL"):
    flip_bit(Path("starfall.rankcast/staged-source"), 20)
commit = run_output_command(trees, "commit", "starfall")
wrong_files = list_wrong_files("starfall", first_version)
report_result(not wrong_files, f"expected version 1; commit gave {commit.format_outcome()[:100]}, "
                               f"and these files differ: {wrong_files}")
