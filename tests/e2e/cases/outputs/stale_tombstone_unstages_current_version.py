"""Detects this fault: a fetch that fails through a router with an old tombstone unstages the current build.

The studio unpublishes version 2. One router is then cut off from the origins, and the studio publishes a
fixed build under the same name. The console stages that build. A repeat of the command reaches only the stale
router, and exits 3.

Expected: `commit` installs the fixed build, whose record has a higher sequence number than the tombstone.
CONTROL=1 cuts off no router.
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
near_path = f"{trees.network.start_router('near', [uplink])},pinned"
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
denial = trees.fetch_tree("2", "other-console", paths=[near_path])
require_condition(denial.exit_code == 4, f"expected exit 4, got {denial.format_outcome()}")
if not os.environ.get("CONTROL"):
    uplink.kill_process()
shutil.rmtree("source-2")
fixed_program = generate_bytes(3)
trees.publish_tree("2", {"game": Executable(fixed_program)}, "1")
time.sleep(5)
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
repeat = trees.fetch_tree("2", "starfall", ["--stage"], paths=[near_path], timeout_s=3)
print(f"repeated fetch: {repeat.format_outcome()}")
commit = run_output_command(trees, "commit", "starfall")
report_result(commit.exit_code == 0 and Path("starfall/game").read_bytes() == fixed_program,
              f"expected the fixed build; commit gave {commit.format_outcome()}")
