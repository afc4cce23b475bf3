"""Detects this fault: listing the damaged paths through the C API takes quadratic time: minutes for a
large game.

Expected: the launcher reads all paths within 10 s. CONTROL=1 uses 1,000 files.
"""

import os
import time
from ctypes import c_size_t
from pathlib import Path

from client_library import MISMATCH, MODE_VERIFY, Fetch
from harness import mount_tmpfs, report_result, require_condition
from tree_network import NAME_PREFIX, TreeNetwork

FILE_COUNT = 1000 if os.environ.get("CONTROL") == "1" else 30_000
TIMEOUT_S = 10

trees = TreeNetwork()
Path("source-1.0").mkdir()
mount_tmpfs("source-1.0", 100_000_000)
trees.publish_tree(
    "1.0", {f"content/characters/set{index // 100}/texture{index}.dds": b"" for index in range(FILE_COUNT)}
)
fetch = Fetch(f"{NAME_PREFIX}/1.0", [trees.router], "game", mode=MODE_VERIFY)
require_condition(fetch.wait_for_outcome() == MISMATCH, f"status {fetch.status}")
start_time, path_count = time.monotonic(), 0
while time.monotonic() < start_time + TIMEOUT_S and fetch.library.rankcast_get_damaged_path(
    fetch.handle, c_size_t(path_count)
):
    path_count += 1
report_result(
    path_count >= FILE_COUNT,
    (
        f"the verification takes {fetch.get_progress()['elapsed_s']:.1f} s, and reading {path_count} paths of"
        f" {FILE_COUNT} files takes {time.monotonic() - start_time:.1f} s"
    ),
)
