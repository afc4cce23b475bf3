"""Detects this fault: after the parent of the output becomes read-only, commands ignore the existing state
directory beside the output, so `commit` finds no staged version.

Expected: `commit` installs version 2. CONTROL=1 leaves the parent writable.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from operations import IS_CONTROL
from outputs import USER_ID, USER_PREFIX, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
trees.allow_unprivileged_users()
versions = {label: {"game": Executable(generate_bytes(label))} for label in "123"}
for label, version in versions.items():
    trees.publish_tree(label, version)
output = Path("library/starfall")
output.parent.mkdir()
os.chown(output.parent, USER_ID, USER_ID)
require_success(trees.fetch_tree("1", output, prefix=USER_PREFIX))
require_success(trees.fetch_tree("2", output, ["--stage"], prefix=USER_PREFIX))
if not IS_CONTROL:
    output.parent.chmod(0o555)
commit = run_output_command(trees, "commit", output, USER_PREFIX)
wrong_paths = list_wrong_files(output, versions["2"])
trees.set_channel("stable", "3")
fetch = trees.fetch_tree("stable", output, prefix=USER_PREFIX)
report_result(
    not wrong_paths and not list_wrong_files(output, versions["3"]),
    f"expected exit 0 of commit and fetch, got {commit.format_outcome()} and {fetch.format_outcome()}",
)
