"""Detects this fault: at a scheduled release, a preloaded update first hashes the whole installation.

Expected: a launcher that trusts unchanged files and has waited for the release reads them before it, and not
again. It still repairs one that a program has written since, with its modification time restored. With
CONTROL=1, the installation trusts nothing, and must read every file.
"""

import os
import time
from pathlib import Path

from client_library import MODE_PRELOAD, OK
from harness import flip_bit, report_result, require_condition, require_success, wait_until
from launcher_support import LauncherFetch
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files

IS_CONTROL = os.environ.get("CONTROL") == "1"
FILE_BYTES = 2_000_000


def get_read_bytes():
    return int(Path("/proc/self/io").read_text().split()[1])


trees = TreeNetwork()
files = {f"level{index}.pak": generate_bytes(index, FILE_BYTES) for index in range(20)}
trees.publish_tree("1.0", files)
require_success(trees.fetch_tree("1.0", "game"))
files["patch.ini"] = b"1.1"
trees.publish_tree("1.1", files, "1.0", ["--embargo"])
name, stamps_path = f"{NAME_PREFIX}/1.1", Path("game.rankcast/stamps-recent")


def schedule_release(delay_s):
    release_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + delay_s))
    trees.run_publisher_command("release", [name, "--at", release_time])


schedule_release(3600)
with LauncherFetch(name, [trees.router], "game", mode=MODE_PRELOAD, waits_for_release=True,
                   trusts_unchanged_files=True) as preload:
    require_condition(wait_until(lambda: preload.get_release()["is_waiting"], 30), "the fetch does not wait")
    is_early = wait_until(stamps_path.exists, 2.5)
    schedule_release(55)
    is_checked = wait_until(stamps_path.exists, 30)
    trees.run_publisher_command("release", [name])
    require_condition(preload.wait_for_outcome() == OK, preload.format_outcome())

damaged_path = Path("game/level3.pak")
status = damaged_path.stat()
flip_bit(damaged_path, 5)
os.utime(damaged_path, ns=(status.st_atime_ns, status.st_mtime_ns))
start_bytes = get_read_bytes()
with LauncherFetch(name, [trees.router], "game", trusts_unchanged_files=not IS_CONTROL) as fetch:
    require_condition(fetch.wait_for_outcome() == OK, fetch.format_outcome())
read_bytes, wrong_paths = get_read_bytes() - start_bytes, list_wrong_files("game", files)
has_read_all = read_bytes >= 10 * FILE_BYTES
report_result(is_checked and not is_early and not wrong_paths and has_read_all == IS_CONTROL,
              f"{is_early=}, {is_checked=}, {wrong_paths=}; it has read {read_bytes / 1e6:.0f} of 40 MB")
