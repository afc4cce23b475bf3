"""Detects this fault: `discard` exits 0 beside a fetch that waits to update a directory, and deletes the
preload that this fetch will need.

Expected: exit 6, as beside any running fetch. With CONTROL=1, the waiting fetch is a preload.
"""

import time

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, run_rankcast
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("1.0", {"asset": generate_bytes(1)})
trees.publish_tree("2.0", {"asset": generate_bytes(2)}, "1.0", ["--embargo"])
require_success(trees.fetch_tree("1.0", "game"))
require_success(trees.fetch_tree("2.0", "game", ["--preload"]))
fetch = trees.start_fetch("2.0", "game", ["--wait", "--preload"] if IS_CONTROL else ["--wait"])
time.sleep(2)
discard = run_rankcast(trees.network.binary, "discard", "game")
require_condition(fetch.process.poll() is None, "the fetch has ended")
report_result(discard.exit_code == 6, f"expected exit 6, got {discard.format_outcome()}")
