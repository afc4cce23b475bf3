"""Detects this fault: `--stage` of a hotfix exits 6 as "another product" while the
version before it is staged for a first installation, if both have dropped an executable tool of their base.

Expected: exit 0, because both have "the same `--base` and program". With CONTROL=1, the tool has no
executable bit.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
for number in range(3):
    archives = {f"data/{number}-{index}.pak": generate_bytes(f"{number}-{index}") for index in range(3)}
    files = {"bin/game": Executable(generate_bytes(number)), **archives}
    if number == 0:
        files["bin/migrate-saves"] = b"tool" if IS_CONTROL else Executable(b"tool")
    trees.publish_tree(f"1.{number}", files, "1.0" if number else None)
require_success(trees.fetch_tree("1.1", "starfall", ["--stage"]))
stage = trees.fetch_tree("1.2", "starfall", ["--stage"])
report_result(stage.exit_code == 0, f"expected exit 0, got {stage.format_outcome()}")
