"""Detects this fault: a fetch finds the staged version withdrawn while another command holds the lock of the
output, or while the output has parts of two versions. A later `commit` installs that version.

Expected: `commit` exits 4, and installs the version once it is published and staged again. CONTROL=1 causes
neither state.
"""

import fcntl
from pathlib import Path

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import NAME_PREFIX, UPDATE_MARKER_NAME, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
second_version = {"game": Executable(generate_bytes(2))}
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", second_version, "1")
outputs = ["locked", "mixed"]
for output in outputs:
    require_success(trees.fetch_tree("1", output))
if not IS_CONTROL:
    Path("mixed", UPDATE_MARKER_NAME).touch()
for output in outputs:
    require_success(trees.fetch_tree("2", output, ["--stage"]))
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/2"])
with Path("locked.rankcast/lock").open() as lock:
    if not IS_CONTROL:
        fcntl.flock(lock, fcntl.LOCK_EX)
    for output in outputs:
        fetch = trees.fetch_tree("2", output)
        require_condition(fetch.exit_code == 4, f"expected exit 4, got {fetch.format_outcome()}")

# For a mixed output without a staged version, `commit` reports what `recover` does.
exit_codes = [run_output_command(trees, "commit", output).exit_code for output in outputs]
is_refused = exit_codes[0] == 4 and exit_codes[1] in (4, 7)
trees.publish_tree("2", second_version, "1")
for output in outputs:
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    exit_codes.append(run_output_command(trees, "commit", output).exit_code)
report_result(is_refused and exit_codes[2:] == [0, 0], f"expected 2 refusals and 2 commits, got {exit_codes}")
