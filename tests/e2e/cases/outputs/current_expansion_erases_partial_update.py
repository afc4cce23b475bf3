"""Detects this fault: the fetch of an expansion that is up to date erases the partial download of its game.

A launcher fetches a game and then its expansion into one directory. The path's budget covers 70% of the
game's update, so the launcher repeats both fetches after each exit 3.

Expected: the game's update resumes, and one of the first four runs completes it.
With CONTROL=1, the launcher does not fetch the expansion between the runs.
"""

from harness import RANKCAST_EXIT_UNAVAILABLE, report_result, require_success
from studio import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

ARCHIVE_BYTES = 24_000_000
MAX_RUN_COUNT = 4

trees = TreeNetwork()
entries = {"game": Executable(generate_bytes(2)), "data.pak": generate_bytes(3, ARCHIVE_BYTES)}
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1)), "data.pak": generate_bytes(4)})
trees.publish_tree("2.0", entries)
trees.publish_tree("moon", {"dlc/moon.pak": generate_bytes(5)})
trees.set_channel("stable", "1.0")
require_success(trees.fetch_tree("stable", "game"))
require_success(trees.fetch_tree("moon", "game"))
trees.set_channel("stable", "2.0")

paths = [f"{trees.router},budget={int(0.7 * ARCHIVE_BYTES)}"]
for run_count in range(1, MAX_RUN_COUNT + 1):
    fetch = trees.fetch_tree("stable", "game", ["--window-limit", "4MiB"], paths, timeout_s=1)
    if fetch.exit_code != RANKCAST_EXIT_UNAVAILABLE:
        break
    if not IS_CONTROL:
        require_success(trees.fetch_tree("moon", "game"))
report_result(fetch.exit_code == 0 and not list_wrong_files("game", entries),
              f"run {run_count} of the game's update has {fetch.format_outcome()}")
