"""Detects this fault: a fetch that fails through a stale router unstages the current build.

The studio unpublishes version 2 and publishes a fixed build under the same name, while one router is cut off
from the origins. The console stages the fixed build. A later preload reaches only that router, which has the
older record and none of its data, and so exits 3.

Expected: `commit` installs the fixed build, whose record has the higher sequence number.
CONTROL=1 cuts off no router.
"""

import os
import shutil
import time
from pathlib import Path

from harness import TRUST_ARGUMENTS, report_result, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
uplink = trees.network.add_link(trees.origins[0], 100, 2)
near_path = f"{trees.network.start_router('near', [uplink])},pinned"
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
require_success(trees.network.run_command("info", [near_path.split(",")[0]],
                                          [f"{NAME_PREFIX}/2", *TRUST_ARGUMENTS]))
if not os.environ.get("CONTROL"):
    uplink.kill_process()
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
shutil.rmtree("source-2")
fixed_program = generate_bytes(3)
trees.publish_tree("2", {"game": Executable(fixed_program)}, "1")
time.sleep(5)
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
preload = trees.fetch_tree("2", "starfall", ["--preload"], paths=[near_path], timeout_s=3)
print(f"preload: {preload.format_outcome()}")
commit = run_output_command(trees, "commit", "starfall")
report_result(commit.exit_code == 0 and Path("starfall/game").read_bytes() == fixed_program,
              f"expected the fixed build; commit gave {commit.format_outcome()}")
