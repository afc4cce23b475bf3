"""Detects this fault: a fetch of a single file does not repair a damaged `staged-source`.

Version 2 of a file is staged, and one bit of the record flips. `commit` exits 6, and says that a fetch
repairs this. The launcher fetches version 2, which installs it.

Expected: the next `commit` exits 4 or 0. CONTROL=1 flips no bit, and omits the first `commit`.
"""

import os
from pathlib import Path

from harness import flip_bit, report_result, require_success
from outputs import publish_single_file, run_output_command
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
for label in ("1", "2", "3"):
    publish_single_file(trees, label, generate_bytes(label))
require_success(trees.fetch_tree("1", "patch.bin"))
require_success(trees.fetch_tree("2", "patch.bin", ["--stage"]))
if not os.environ.get("CONTROL"):
    flip_bit(Path("patch.bin.rankcast/staged-source"), 20)
    run_output_command(trees, "commit", "patch.bin")
commits = []
for label in ("2", "3"):
    require_success(trees.fetch_tree(label, "patch.bin"))
    commits.append(run_output_command(trees, "commit", "patch.bin"))
report_result(all(commit.exit_code in (0, 4) for commit in commits),
              f"after the installations of versions 2 and 3, commit exited "
              f"{[commit.exit_code for commit in commits]}: {commits[-1].format_outcome()}")
