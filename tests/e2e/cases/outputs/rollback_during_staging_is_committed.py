"""Detects this fault: `commit` installs a rolled-back version if the rollback arrived during the last
syncs of `fetch --stage`.

Expected: version 1 stays installed. CONTROL=1 sets the channel back after the fetch has ended.
"""

import os
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success, wait_until
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

SLOW_DISK_SOURCE = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) { usleep(200000); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { usleep(200000); return syscall(SYS_fdatasync, descriptor); }
"""

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2))}, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")

fetch = trees.start_fetch(
    "stable", "starfall", ["--stage"], environment=build_preload_environment(SLOW_DISK_SOURCE)
)
if not os.environ.get("CONTROL"):
    log_paths = [Path("starfall.rankcast", name) for name in ("new", "commit.staged")]
    require_condition(wait_until(lambda: any(map(Path.exists, log_paths)), 15), "no commit log has appeared")
    trees.set_channel("stable", "1")
require_success(fetch.wait_for_exit())
if os.environ.get("CONTROL"):
    trees.set_channel("stable", "1")
preload = require_success(trees.fetch_tree("stable", "starfall", ["--preload"]))
require_condition(preload.result["name"] == f"{NAME_PREFIX}/1", "the preload has not seen the rollback")

commit = run_output_command(trees, "commit", "starfall")
wrong_files = list_wrong_files("starfall", first_version)
report_result(
    not wrong_files,
    (
        "expected version 1 after the rollback; commit gave "
        f"{commit.format_outcome()}, and these files differ: {wrong_files}"
    ),
)
