"""Detects this fault: `discard` exits 0 while `fetch --preload` of that output runs, and deletes its
files. The preload takes no lock.

Expected: `discard` exits 6, and the preload exits 0. CONTROL=1 runs `fetch --stage` instead of
`--preload`.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes


def count_stored_bytes():
    return sum(path.stat().st_size for path in Path("starfall.rankcast").glob("*/*"))


trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "world.pak": generate_bytes(2, 10_000_000)}, "1")
require_success(trees.fetch_tree("1", "starfall"))
fetch = trees.start_fetch(
    "2", "starfall", ["--stage" if os.environ.get("CONTROL") else "--preload", "--rate-limit", "16Mbit/s"]
)
require_condition(wait_until(lambda: count_stored_bytes() > 1_000_000, 20), "the fetch has stored nothing")
discard = run_output_command(trees, "discard", "starfall")
require_condition(fetch.process.poll() is None, "the fetch has ended before discard")
fetch.wait_for_exit()
report_result(
    discard.exit_code == 6 and fetch.exit_code == 0,
    (
        f"expected exit 6 of discard and exit 0 of the fetch, got exit {discard.exit_code} and "
        f"{fetch.format_outcome()}"
    ),
)
