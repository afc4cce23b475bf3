"""Detects this fault: `commit` installs a withdrawn single file after the fetch of its successor was killed.

The console stages version 2 of a file, which has a --base. The studio unpublishes it, and publishes a fixed
build under the same name. SIGKILL ends the staging of that build. The launcher runs `commit` at its next
start.

Expected: `commit` does not install the withdrawn build. CONTROL=1 ends the fetch with SIGTERM.
"""

import os
import signal
import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import publish_single_file, run_output_command
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

trees = TreeNetwork()
withdrawn_content = generate_bytes(2)
publish_single_file(trees, "1", generate_bytes(1))
publish_single_file(trees, "2", withdrawn_content, "1")
require_success(trees.fetch_tree("1", "patch.bin"))
require_success(trees.fetch_tree("2", "patch.bin", ["--stage"]))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
publish_single_file(trees, "2", generate_bytes(3, 6_000_000), "1")

fetch = trees.start_fetch("2", "patch.bin", ["--stage", "--rate-limit", "4Mbit/s"])
time.sleep(4)
require_condition(fetch.process.poll() is None, "the second fetch has ended before the signal")
fetch.process.send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
fetch.wait_for_exit()
commit = run_output_command(trees, "commit", "patch.bin")
is_withdrawn_installed = Path("patch.bin").read_bytes() == withdrawn_content
report_result(not is_withdrawn_installed, f"commit gave {commit.format_outcome()}; "
                                          f"the withdrawn build is installed: {is_withdrawn_installed}")
