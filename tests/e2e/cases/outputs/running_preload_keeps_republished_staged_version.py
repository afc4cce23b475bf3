"""Detects this fault: `commit` installs a withdrawn build while a preload downloads its replacement.

The console stages version 2. The studio unpublishes it, and publishes a fixed build under the same name. The
launcher preloads that build. The player quits the game during the download, and the launcher runs `commit`.
No process is killed.

Expected: `commit` does not install the withdrawn build. CONTROL=1 ends the preload with SIGTERM first.
"""

import os
import shutil
import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
withdrawn_program = generate_bytes(2)
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game": Executable(withdrawn_program)}, "1")
require_success(trees.fetch_tree("1", "starfall"))
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
shutil.rmtree("source-2")
trees.publish_tree("2", {"game": Executable(generate_bytes(3, 6_000_000))}, "1", ["--embargo"])

fetch = trees.start_fetch("2", "starfall", ["--preload", "--wait", "--rate-limit", "4Mbit/s"])
time.sleep(4)
require_condition(fetch.process.poll() is None, "the preload has ended before the commit")
if os.environ.get("CONTROL"):
    fetch.process.terminate()
    fetch.wait_for_exit()
commit = run_output_command(trees, "commit", "starfall")
is_withdrawn_installed = Path("starfall/game").read_bytes() == withdrawn_program
report_result(not is_withdrawn_installed, f"commit gave {commit.format_outcome()}; "
                                          f"the withdrawn build is installed: {is_withdrawn_installed}")
