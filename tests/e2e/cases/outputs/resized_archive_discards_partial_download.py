"""Detects this fault: a resumed fetch of a directory discards a staged file whose size has changed.

A console has downloaded about 70% of a first installation. The channel moves to a hotfix that appends one
byte to the archive, and the console runs the same command again.

Expected: the fetch keeps the staged data that matches, as it does for a single file.
With CONTROL=1, the hotfix changes the last byte instead.
"""

from harness import RANKCAST_EXIT_UNAVAILABLE, report_result, require_condition, require_success
from studio import IS_CONTROL, count_received_bytes
from tree_network import Executable, TreeNetwork, generate_bytes

ARCHIVE_BYTES = 24_000_000

trees = TreeNetwork()
program, archive = Executable(generate_bytes(1)), generate_bytes(2, ARCHIVE_BYTES)
trees.publish_tree("1.0", {"game": program, "data.pak": archive})
trees.publish_tree("1.1", {"game": program, "data.pak": (archive[:-1] if IS_CONTROL else archive) + b"!"},
                   "1.0")
trees.set_channel("stable", "1.0")
paths = [f"{trees.router},budget={int(0.8 * ARCHIVE_BYTES)}"]
fetch = trees.fetch_tree("stable", "game", ["--window-limit", "4MiB"], paths, timeout_s=1)
require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"the first run has {fetch.format_outcome()}")
trees.set_channel("stable", "1.1")
fetch = require_success(trees.fetch_tree("stable", "game"))
report_result(count_received_bytes(fetch) < ARCHIVE_BYTES / 2,
              f"the second run has resumed {fetch.result['resumed_bytes']} bytes, and downloaded "
              f"{count_received_bytes(fetch)} for an archive of {ARCHIVE_BYTES}")
