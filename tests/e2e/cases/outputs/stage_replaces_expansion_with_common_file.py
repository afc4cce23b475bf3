"""Detects this fault: `--stage` of one numbered expansion silently erases the staged one of another, if
both have a license file.

Expected: the second `--stage` exits 6, or `commit` installs both. CONTROL=1 has no common file.
"""

import os

from harness import report_result, require_success
from outputs import run_output_command
from statements import set_components
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
set_components({"dlc/1001": "moon", "dlc/1002": "mars"})
common_files = {} if os.environ.get("CONTROL") else {"license.txt": b"Starfall license\n"}
expansions = {
    number: {f"dlc/{number}.pak": generate_bytes(number), **common_files} for number in (1001, 1002)
}
for number, files in expansions.items():
    trees.publish_tree(f"dlc/{number}", files)
require_success(trees.fetch_tree("dlc/1001", "starfall", ["--stage"]))
fetch = trees.fetch_tree("dlc/1002", "starfall", ["--stage"])
require_success(run_output_command(trees, "commit", "starfall"))
missing_paths = list_wrong_files("starfall", expansions[1001])
report_result(
    not missing_paths,
    f"expected all files of dlc/1001, missing {missing_paths}; dlc/1002: {fetch.format_outcome()}",
)
