"""Detects this fault: a `commit` into a restored copy of the previous version exits 0, and keeps the
dropped files for good.

Expected: the plug-in is deleted, as in any copy of an installation. CONTROL=1 restores the
backup before the `--stage`.
"""

import os
import shutil
from pathlib import Path

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "plugins/old.so": generate_bytes(2)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(3)), "plugins/new.so": generate_bytes(4)}, "1")
require_success(trees.fetch_tree("1", "backup"))
if os.environ.get("CONTROL"):
    shutil.copytree("backup", "starfall")
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
if not os.environ.get("CONTROL"):
    shutil.copytree("backup", "starfall")

commit = run_output_command(trees, "commit", "starfall")
require_success(trees.fetch_tree("2", "starfall"))
report_result(
    not Path("starfall/plugins/old.so").exists(),
    f"expected only new.so, got {sorted(os.listdir('starfall/plugins'))}; commit exited {commit.exit_code}",
)
