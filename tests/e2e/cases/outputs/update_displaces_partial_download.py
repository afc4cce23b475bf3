"""Detects this fault: a game update moves the partial download of an expansion to `displaced/` for good.

The directory `data` has a set-group-ID bit, so the interrupted expansion is staged inside it. The game's
update replaces that directory with a file.

Expected: after `discard`, no staged file remains. CONTROL=1 leaves the group and mode of `data` alone.
"""

import os
from pathlib import Path

from harness import RANKCAST_EXIT_UNAVAILABLE, report_result, require_condition, require_success
from outputs import run_output_command
from studio import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1)), "data/a.pak": generate_bytes(2)})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(3)), "data": generate_bytes(4)}, "1.0")
trees.publish_tree("moon", {"data/moon.pak": generate_bytes(5, 8_000_000)})
require_success(trees.fetch_tree("1.0", "game"))
if not IS_CONTROL:
    os.chown("game/data", 0, 50)
    os.chmod("game/data", 0o2775)
paths = [f"{trees.router},budget=4MB"]
fetch = trees.fetch_tree("moon", "game", ["--window-limit", "1MiB"], paths, timeout_s=1)
require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"the expansion: {fetch.format_outcome()}")
require_success(trees.fetch_tree("1.1", "game"))
require_success(run_output_command(trees, "discard", "game"))
staged_paths = [str(path) for path in Path("game.rankcast").rglob(".rankcast-staging-*")]
report_result(not staged_paths, f"expected no staged file after discard, got {staged_paths}")
