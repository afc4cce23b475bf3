"""Detects this fault: a fetch that waits for a release sees only the preload that existed at its start,
and downloads everything again.

Expected: each installation receives under 1 MB of the 20 MB, and removes OUTPUT.rankcast/preload.
CONTROL=1 preloads before the waiting fetches start.
"""

import os
import time
from pathlib import Path

from builds import get_received_mb
from client_library import OK, Fetch
from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files

IS_CONTROL = os.environ.get("CONTROL") == "1"
OUTPUTS = ("library", "command")


def preload_outputs():
    for output in OUTPUTS:
        require_success(trees.fetch_tree("2.0", output, ["--preload"]))


trees = TreeNetwork()
old_files = {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(5)}
new_files = {**old_files, "expansion": generate_bytes(9, 20_000_000)}
trees.publish_tree("1.0", old_files)
trees.publish_tree("2.0", new_files, "1.0", ["--embargo"])
trees.set_channel("stable", "1.0")
for output in OUTPUTS:
    require_success(trees.fetch_tree("stable", output))

if IS_CONTROL:
    preload_outputs()
fetch = Fetch(f"{NAME_PREFIX}/stable", [trees.router], "library", after_channel_version=1)
command = trees.start_fetch("2.0", "command", ["--wait"])
time.sleep(1)
if not IS_CONTROL:
    preload_outputs()
trees.run_publisher_command("release", [f"{NAME_PREFIX}/2.0"])
trees.set_channel("stable", "2.0")

require_condition(fetch.wait_for_outcome(30) == OK, fetch.format_outcome())
received_mb = {
    "library": fetch.get_path_progress()["bytes_received"] / 1e6,
    "command": get_received_mb(require_success(command.wait_for_exit(30))),
}
require_condition(
    not any(list_wrong_files(output, new_files) for output in OUTPUTS), "an output differs from 2.0"
)
kept_preloads = [output for output in OUTPUTS if Path(f"{output}.rankcast/preload").exists()]
report_result(
    max(received_mb.values()) < 1 and not kept_preloads,
    f"MB received at the release: {received_mb}; outputs that keep their preload: {kept_preloads}",
)
