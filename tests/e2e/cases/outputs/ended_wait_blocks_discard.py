"""Checks the locks of waiting fetches: `discard` exits 6 while one of two waits, and 0 once both are killed.
A hotfix, a preload and `commit` run beside them, and no lock file outlasts the `discard`.
"""

import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import TreeNetwork, generate_bytes


def list_wait_locks():
    return list(Path("game.rankcast").glob("wait-lock-*"))


trees = TreeNetwork()
trees.publish_tree("1.0", {"asset": generate_bytes(1)})
trees.publish_tree("1.1", {"asset": generate_bytes(2)}, "1.0")
trees.publish_tree("2.0", {"asset": generate_bytes(3)}, "1.0", ["--embargo"])
require_success(trees.fetch_tree("1.0", "game"))
fetches = [trees.start_fetch("2.0", "game", ["--wait"]) for _ in range(2)]
deadline = time.monotonic() + 30
while len(list_wait_locks()) < len(fetches):
    require_condition(time.monotonic() < deadline, "the waiting fetches have no locks")
    time.sleep(0.05)
require_success(trees.fetch_tree("1.1", "game", ["--stage"]))
require_success(run_output_command(trees, "commit", "game"))
require_success(trees.fetch_tree("2.0", "game", ["--preload"]))
exit_codes = []
for fetch in fetches:
    fetch.process.kill()
    fetch.process.wait()
    exit_codes.append(run_output_command(trees, "discard", "game").exit_code)
report_result(exit_codes == [6, 0] and not list_wait_locks(),
              f"expected the exit codes [6, 0] and no lock file, got {exit_codes} and {list_wait_locks()}")
