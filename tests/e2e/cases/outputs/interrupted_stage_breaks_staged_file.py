"""Detects this fault: `commit` of a single file truncates the partial download of another version.

Version 2 of a file is staged. `fetch --stage` of the larger version 3 overwrites it, and is cancelled. The
launcher then runs `commit`, as at each start.

Expected: `commit` exits 4 or installs version 2, and the download of version 3 resumes. CONTROL=1 has not
staged version 2.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from outputs import publish_single_file, run_output_command
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
for label, size_bytes in (("1", 500_000), ("2", 500_000), ("3", 8_000_000)):
    publish_single_file(trees, label, generate_bytes(label, size_bytes))
require_success(trees.fetch_tree("1", "patch.bin"))
if not os.environ.get("CONTROL"):
    require_success(trees.fetch_tree("2", "patch.bin", ["--stage"]))
fetch = trees.start_fetch("3", "patch.bin", ["--stage", "--rate-limit", "16Mbit/s"])
staging_path = Path("patch.bin.rankcast-part")
require_condition(wait_until(lambda: staging_path.exists() and staging_path.stat().st_size > 5_000_000, 15),
                  "the download has not reached 5 MB")
fetch.process.terminate()
require_condition(fetch.wait_for_exit().exit_code == 1, "the fetch was not cancelled")
commit = run_output_command(trees, "commit", "patch.bin")
resumed_bytes = require_success(trees.fetch_tree("3", "patch.bin", ["--stage"])).result["resumed_bytes"]
report_result(commit.exit_code in (0, 4) and resumed_bytes > 2_000_000,
              f"commit gave {commit.format_outcome()[:130]}; the next fetch resumed {resumed_bytes} bytes")
