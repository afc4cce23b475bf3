"""Detects this fault: `commit` refuses the current version of a channel after `fetch --stage` has exited 0.

During the download, the studio promotes the release candidate: it points the channel at another name with the
same content. The fetch reports the new name, but records the old one as the staged version.

Expected: `commit` exits 0. CONTROL=1 changes the channel before the fetch.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
second_version = {**first_version, "levels.pak": generate_bytes(2, 3_000_000)}
trees.publish_tree("1", first_version)
candidate = trees.publish_tree("2-rc", second_version, "1")
release = trees.publish_tree("2", second_version, "1")
require_condition(candidate.result["content_id"] == release.result["content_id"], "the content IDs differ")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2" if os.environ.get("CONTROL") else "2-rc")

fetch = trees.start_fetch("stable", "starfall", ["--stage", "--rate-limit", "8Mbit/s"])
if not os.environ.get("CONTROL"):
    require_condition(wait_until(Path("starfall.rankcast/staging").exists, 15), "no download has started")
    trees.set_channel("stable", "2")
require_success(fetch.wait_for_exit())
require_condition(fetch.result["name"] == f"{NAME_PREFIX}/2", f"the fetch has staged {fetch.result['name']}")
commit = run_output_command(trees, "commit", "starfall")
report_result(commit.exit_code == 0, f"expected exit 0 from commit, got {commit.format_outcome()}")
