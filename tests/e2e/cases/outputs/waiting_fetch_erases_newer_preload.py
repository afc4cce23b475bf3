"""Detects this fault: a fetch that has waited for a channel erases the preload of a published version,
because an earlier one was withdrawn.

Expected: after the hotfix, a repeated preload of 2.0.1 receives under 1 MB of its 20 MB. CONTROL=1 starts
the waiting fetch after the second preload.
"""

import os
import time
from pathlib import Path

from builds import get_received_mb
from client_library import OK, Fetch
from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_waiting_fetch():
    waiting_fetch = Fetch(f"{NAME_PREFIX}/stable", [trees.router], "game", after_channel_version=1)
    time.sleep(1)
    return waiting_fetch


trees = TreeNetwork()
files = {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(5)}
trees.publish_tree("1.0", files)
trees.publish_tree("1.1", {**files, "hotfix": b"hotfix"}, "1.0")
trees.publish_tree("2.0", {**files, "expansion": generate_bytes(8, 20_000_000)}, "1.0", ["--embargo"])
trees.publish_tree("2.0.1", {**files, "expansion": generate_bytes(9, 20_000_000)}, "1.0", ["--embargo"])
trees.set_channel("stable", "1.0")
require_success(trees.fetch_tree("stable", "game"))
require_success(trees.fetch_tree("2.0", "game", ["--preload"]))

fetch = None if IS_CONTROL else start_waiting_fetch()
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/2.0"])
require_success(trees.fetch_tree("2.0.1", "game", ["--preload"]))
fetch = fetch or start_waiting_fetch()
trees.set_channel("stable", "1.1")
require_condition(fetch.wait_for_outcome(30) == OK, fetch.format_outcome())

has_preload = Path("game.rankcast/preload").exists()
received_mb = get_received_mb(require_success(trees.fetch_tree("2.0.1", "game", ["--preload"])))
report_result(
    has_preload and received_mb < 1,
    (
        f"after the hotfix the preload exists: {has_preload}; preloading 2.0.1 again receives"
        f" {received_mb:.1f} MB"
    ),
)
