"""Detects this fault: an update that fits only without the preload exits 6 while `--preload --wait` is idle.

Trigger: a launcher has preloaded version 2 and waits for its release. The disk then fills, and a hotfix of
the live version fits only in the space of the preload.
Expected: the fetch of the hotfix erases the preload and exits 0. CONTROL=1 ends the waiting command first.
"""

import shutil
import time
from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

SIZE_BYTES = 4_000_000


def count_preloaded_bytes():
    return sum(path.stat().st_blocks * 512 for path in Path("disk/game.rankcast/preload").glob("*.version"))


trees = TreeNetwork()
versions = {label: {"world.pak": generate_bytes(label, SIZE_BYTES)} for label in ("1.0", "1.1", "2.0")}
trees.publish_tree("1.0", versions["1.0"])
trees.publish_tree("2.0", versions["2.0"], "1.0", ["--embargo"])
trees.publish_tree("1.1", versions["1.1"], "1.0")
Path("disk").mkdir()
mount_tmpfs("disk", 20_000_000)
require_success(trees.fetch_tree("1.0", "disk/game"))
preload = trees.start_fetch("2.0", "disk/game", ["--preload", "--wait"])
require_condition(wait_until(lambda: count_preloaded_bytes() >= SIZE_BYTES, 10), "the preload is incomplete")
time.sleep(2)
require_condition(preload.process.poll() is None, "the waiting command has ended")
Path("disk/filler").write_bytes(bytes(shutil.disk_usage("disk").free - SIZE_BYTES // 2))
if IS_CONTROL:
    preload.process.terminate()
    preload.wait_for_exit()
fetch = trees.fetch_tree("1.1", "disk/game")
report_result(fetch.exit_code == 0 and not list_wrong_files("disk/game", versions["1.1"]),
              f"expected exit 0, got {fetch.format_outcome()}")
