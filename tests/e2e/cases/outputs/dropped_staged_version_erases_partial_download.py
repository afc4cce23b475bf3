"""Detects this fault: a download replaces the staged version, but keeps the record of its source. A fetch
that later finds that version withdrawn erases the partial download.

Expected: the download of version 3 resumes. CONTROL=1 stages nothing.
"""

from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

SIZE_BYTES = 12_000_000

trees = TreeNetwork()
for label in "123":
    trees.publish_tree(label, {"world.pak": generate_bytes(label, SIZE_BYTES if label > "1" else 100)})
require_success(trees.fetch_tree("1", "starfall"))
if not IS_CONTROL:
    require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
first_piece = generate_bytes("3", SIZE_BYTES)[: 1 << 20]
fetch = trees.start_fetch("3", "starfall", ["--rate-limit", "16Mbit/s"])
staging_directory = Path("starfall.rankcast/staging")
require_condition(
    wait_until(
        lambda: any(path.read_bytes().startswith(first_piece) for path in staging_directory.glob("*")), 30
    ),
    "the fetch has staged nothing",
)
fetch.wait_for_exit(kill_after_s=0.001)
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/2"])
require_condition(trees.fetch_tree("2", "starfall").exit_code == 4, "version 2 is not withdrawn")
resumed_bytes = require_success(trees.fetch_tree("3", "starfall")).result["resumed_bytes"]
report_result(resumed_bytes >= 1 << 20, f"expected at least 1 MiB to be resumed, got {resumed_bytes}")
