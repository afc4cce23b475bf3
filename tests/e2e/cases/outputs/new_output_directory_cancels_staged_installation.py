"""Detects this fault: a staged first installation cannot be committed once the output exists with an
unrelated entry, and is dropped.

Expected: exit 0, the version installed and the save intact. CONTROL=1 restores the save before `fetch
--stage`.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files, write_tree

trees = TreeNetwork()
version = {"game.bin": Executable(generate_bytes(1)), "data/world.pak": generate_bytes(2)}
saves = {"saves/slot1.sav": b"chapter 3\n"}
trees.publish_tree("1", version)
output = Path("starfall")
if os.environ.get("CONTROL"):
    write_tree(output, saves)
require_success(trees.fetch_tree("1", output, ["--stage"]))
write_tree(output, saves)

commits = [run_output_command(trees, "commit", output) for _ in range(2)]
wrong_files = list_wrong_files(output, {**version, **saves})
report_result(
    not wrong_files,
    (
        f"expected the version and the save, got wrong files {wrong_files}; commit: "
        f"{commits[0].format_outcome()}, then exit {commits[1].exit_code}"
    ),
)
