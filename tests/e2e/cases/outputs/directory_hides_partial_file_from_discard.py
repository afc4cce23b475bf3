"""Detects this fault: a partial single file can never be discarded once its output is a directory.

The fetch of a channel is interrupted while the channel points to a single file. The channel then moves to a
directory, which the next fetch installs at the same output.

Expected: after `discard`, OUTPUT.rankcast-part is gone. CONTROL=1 runs `discard` before the second fetch too.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import publish_single_file, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
publish_single_file(trees, "1.0", generate_bytes(1, 20_000_000))
trees.publish_tree("1.1", {"game": Executable(generate_bytes(2))})
trees.set_channel("stable", "1.0")
trees.fetch_tree("stable", "starfall", ["--rate-limit", "20Mbit/s", "--deadline", "2"])
partial_path = Path("starfall.rankcast-part")
require_condition(partial_path.exists(), f"{partial_path} does not exist")
if os.environ.get("CONTROL"):
    require_success(run_output_command(trees, "discard", "starfall"))
trees.set_channel("stable", "1.1")
require_success(trees.fetch_tree("stable", "starfall"))
require_success(run_output_command(trees, "discard", "starfall"))
allocated_bytes = partial_path.stat().st_blocks * 512 if partial_path.exists() else 0
report_result(allocated_bytes == 0, f"expected no {partial_path}, got {allocated_bytes} allocated bytes")
