"""Detects this fault: an interrupted update that skips a version downloads its deltas again from the start.

Versions 1.1 and 1.2 both change one archive. A console with 1.0 fetches 1.2 over a path whose budget covers
about three quarters of the chain of deltas, and repeats the same command after each exit 3.

Expected: the runs resume, so that one of the first four completes the update.
With CONTROL=1, version 1.2 changes only the program, so the pieces of 1.1 are staged instead of spooled.
"""

from harness import RANKCAST_EXIT_UNAVAILABLE, report_result, require_condition, require_success
from studio import IS_CONTROL, count_received_bytes, flip_scattered_bits
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

BLOCK_BYTES = 1 << 19
BLOCK_COUNT = 40
MAX_RUN_COUNT = 4

trees = TreeNetwork()
old_blocks = [generate_bytes(index, BLOCK_BYTES) for index in range(BLOCK_COUNT)]
new_archive = b"".join(generate_bytes(1000 + index, BLOCK_BYTES) if index % 2 else block
                       for index, block in enumerate(old_blocks))
final_entries = {"game": Executable(generate_bytes("game 1.2")),
                 "data.pak": new_archive if IS_CONTROL else flip_scattered_bits(new_archive, 0)}
trees.publish_tree("1.0", {"game": Executable(generate_bytes("game 1.0")), "data.pak": b"".join(old_blocks)})
trees.publish_tree("1.1", {"game": Executable(generate_bytes("game 1.1")), "data.pak": new_archive}, "1.0")
trees.publish_tree("1.2", final_entries, "1.1")
require_success(trees.fetch_tree("1.0", "reference"))
update_bytes = count_received_bytes(require_success(trees.fetch_tree("1.2", "reference")))
require_condition(update_bytes < 0.7 * len(new_archive), f"the update has downloaded {update_bytes} bytes")

require_success(trees.fetch_tree("1.0", "game"))
budget_bytes = int(0.8 * update_bytes)
for run_count in range(1, MAX_RUN_COUNT + 1):
    fetch = trees.fetch_tree("1.2", "game", paths=[f"{trees.router},budget={budget_bytes}"], timeout_s=2)
    if fetch.exit_code != RANKCAST_EXIT_UNAVAILABLE:
        break
report_result(fetch.exit_code == 0 and not list_wrong_files("game", final_entries),
              f"an update of {update_bytes} bytes, with a budget of {budget_bytes} bytes per run: "
              f"run {run_count} has {fetch.format_outcome()}")
