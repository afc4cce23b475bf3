"""Detects this fault: `fetch --stage` of the installed version of a packed file keeps another version's
staged bytes, and `commit` fails.

Expected: `commit` exits 0, and the output is version 2. CONTROL=1 does not stage version 3.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import publish_single_file, run_output_command
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
contents = {label: generate_bytes(0, 400_000) + generate_bytes(int(label)) for label in ("1", "2", "3")}
for label, base_label in (("1", None), ("2", "1"), ("3", "2")):
    publish_single_file(trees, label, contents[label], base_label)
output = Path("firmware.img")
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", output))
trees.set_channel("stable", "3")
if not os.environ.get("CONTROL"):
    require_success(trees.fetch_tree("stable", output, ["--stage"]))
trees.set_channel("stable", "2")

exit_codes = []
for _ in range(3):
    require_success(trees.fetch_tree("stable", output, ["--stage"]))
    commit = run_output_command(trees, "commit", output)
    print(f"commit: {commit.format_outcome()}")
    exit_codes.append(commit.exit_code)
is_installed = output.read_bytes() == contents["2"]
report_result(
    exit_codes == [0, 0, 0] and is_installed,
    (
        f"expected commit to exit 0 after each of 3 successful --stage runs, got {exit_codes}; "
        f"the output is version 2: {is_installed}"
    ),
)
