"""Detects this fault: after the game library has moved, `commit` ignores the saved channel record and
installs a revoked version.

Expected: `commit` exits 4, and version 1 stays installed. CONTROL=1 leaves out the rename.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2))}, "1")
library = Path("games")
library.mkdir()
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", library / "starfall"))
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", library / "starfall", ["--stage"]))
if not os.environ.get("CONTROL"):
    library = library.rename("moved-games")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", library / "starfall", ["--preload"]))

commit = run_output_command(trees, "commit", library / "starfall")
wrong_files = list_wrong_files(library / "starfall", first_version)
report_result(
    commit.exit_code == 4 and not wrong_files,
    f"expected exit 4 and version 1, got {commit.format_outcome()}; changed files: {wrong_files}",
)
