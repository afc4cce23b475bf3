"""Detects this fault: a child that the launcher forks during a fetch keeps the output locked after that
fetch has ended.

Expected: the second fetch of a file and of a directory succeeds, and so does the commit of a staged
version. CONTROL=1 forks the child before the first fetch.
"""

import os
import time

from client_library import (
    CANCELLED,
    MODE_INSTALL,
    MODE_STAGE,
    OK,
    Fetch,
    get_error_message,
    load_client_library,
)
from harness import NAME, report_result, require_condition, wait_until
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

IS_CONTROL = os.environ.get("CONTROL") == "1"


def fork_idle_child():
    if os.fork() == 0:
        time.sleep(100)
        os._exit(0)


def run_first_fetch(name, output, mode, is_cancelled):
    if IS_CONTROL:
        fork_idle_child()
    with Fetch(name, [trees.router], output, mode=mode, rate_limit_bps=20e6) as fetch:
        require_condition(wait_until(lambda: fetch.get_progress()["verified_bytes"] > 0, 10), "no progress")
        if not IS_CONTROL:
            fork_idle_child()
        if is_cancelled:
            fetch.cancel_transfer()
        else:
            fetch.set_rate_limit(0)
        require_condition(
            fetch.wait_for_outcome() == (CANCELLED if is_cancelled else OK), fetch.format_outcome()
        )


trees = TreeNetwork()
trees.network.publish_content(20_000_000, trees.origins)
trees.publish_tree("1.0", {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(20)})
failures = []
for name, output in ((NAME, "patch.bin"), (f"{NAME_PREFIX}/1.0", "game")):
    run_first_fetch(name, output, MODE_INSTALL, is_cancelled=True)
    time.sleep(1)
    with Fetch(name, [trees.router], output) as second_fetch:
        if second_fetch.wait_for_outcome() != OK:
            failures.append(f"resume of {output}: {second_fetch.format_outcome()}")

run_first_fetch(f"{NAME_PREFIX}/1.0", "staged-game", MODE_STAGE, is_cancelled=False)
time.sleep(1)
if (status := load_client_library().rankcast_commit_output(b"staged-game")) != OK:
    failures.append(f"commit of staged-game: status {status} ({get_error_message()})")
report_result(not failures, "; ".join(failures) or "both resumed fetches and the commit succeed")
