"""Detects this fault: a preload unstages the current build if a stale router answers first.

The studio unpublishes version 2 and publishes a fixed build under the same name, while one router is cut off
from the origins. The console stages the fixed build. It then preloads the name through both routers. The
preload exits 0 with the fixed build, but the first answer, with the withdrawn one, has unstaged it.

Expected: `commit` installs the fixed build. With CONTROL=1, no router is cut off.
"""

import os
import shutil
import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
uplink = trees.network.add_link(trees.origins[0], 100, 2)
near_router = trees.network.start_router("near", [uplink])
distant_path = trees.network.add_link(trees.router, 100, 80)
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
require_success(trees.fetch_tree("2", "other-console", paths=[near_router]))
if not os.environ.get("CONTROL"):
    uplink.kill_process()
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
shutil.rmtree("source-2")
fixed_program = generate_bytes(3)
trees.publish_tree("2", {"game": Executable(fixed_program)}, "1")
time.sleep(5)
stage = require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
preload = require_success(trees.fetch_tree("2", "starfall", ["--preload"], paths=[near_router, distant_path]))
require_condition(preload.result["content_id"] == stage.result["content_id"], "the preload has another build")
commit = run_output_command(trees, "commit", "starfall")
report_result(commit.exit_code == 0 and Path("starfall/game").read_bytes() == fixed_program,
              f"expected the fixed build; commit gave {commit.format_outcome()}")
