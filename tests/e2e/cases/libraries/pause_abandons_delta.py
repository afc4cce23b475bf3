"""Detects this fault: a pause during the search for deltas makes the resumed fetch download the whole
version.

Expected: each launcher receives under 5 MB. CONTROL=1 pauses for 0.2 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from client_library import OK, Fetch
from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

PAUSE_S = 0.2 if os.environ.get("CONTROL") == "1" else 6.5
PAUSE_DELAYS_S = [index / 10 for index in range(4, 16)]


def change_bytes(data, mask):
    changed = bytearray(data)
    changed[::50_000] = bytes(byte ^ mask for byte in data[::50_000])
    return bytes(changed)


def run_rollback(delay_s):
    with Fetch(f"{NAME_PREFIX}/1", [f"{link},pinned"], f"game-{delay_s}", timeout_s=20) as fetch:
        time.sleep(delay_s)
        fetch.pause_transfer()
        time.sleep(PAUSE_S)
        fetch.resume_transfer()
        require_condition(fetch.wait_for_outcome() == OK, fetch.format_outcome())
        return round(fetch.get_path_progress()["bytes_received"] / 1e6, 1)


trees = TreeNetwork()
link = trees.network.add_link(trees.router, 500, 150)
files = {f"asset{index}": generate_bytes(index, 2_000_000) for index in range(10)}
for version in (1, 2, 3):
    files = {path: change_bytes(data, version) for path, data in files.items()}
    trees.publish_tree(
        str(version), files, str(version - 1) if version > 1 else None, ["--compression-level", "1"]
    )
for pause_delay_s in PAUSE_DELAYS_S:
    require_success(trees.fetch_tree("3", f"game-{pause_delay_s}"))
with ThreadPoolExecutor(len(PAUSE_DELAYS_S)) as executor:
    received_mb = dict(zip(PAUSE_DELAYS_S, executor.map(run_rollback, PAUSE_DELAYS_S)))
report_result(max(received_mb.values()) < 5, f"MB received, by the time of the pause in s: {received_mb}")
