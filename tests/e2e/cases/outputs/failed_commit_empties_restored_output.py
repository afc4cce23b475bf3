"""Detects this fault: a `commit` of a staged first installation exits 6 and removes the files of an
output that has appeared.

Expected: the output has all files of one version after `commit` and `recover`. CONTROL=1 restores the
executable bits too.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files, write_tree

trees = TreeNetwork()
first_version = {
    "launch.sh": Executable(b"#!/bin/sh\n"),
    "game.bin": Executable(generate_bytes(1)),
    **{f"data/{index}.pak": generate_bytes(10 + index) for index in range(4)},
}
second_version = {**first_version, "game.bin": Executable(generate_bytes(2))}
trees.publish_tree("2", second_version)
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
write_tree("starfall", first_version)
if not os.environ.get("CONTROL"):
    for path in ("launch.sh", "game.bin"):
        Path("starfall", path).chmod(0o644)

commit = run_output_command(trees, "commit", "starfall")
recovery = run_output_command(trees, "recover", "starfall")
file_count = sum(path.is_file() for path in Path("starfall").rglob("*"))
report_result(
    any(not list_wrong_files("starfall", version) for version in (first_version, second_version)),
    (
        f"expected one whole version, got {file_count} of {len(first_version)} files; "
        f"commit: {commit.format_outcome()}; recover: {recovery.format_outcome()}"
    ),
)
