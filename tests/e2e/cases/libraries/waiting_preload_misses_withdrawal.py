"""Detects this fault: `fetch --preload --wait` times out if its version is unpublished during the
preload's last sync.

Expected: the command exits 4, or installs the second build. CONTROL=1 unpublishes after the sync.
"""

import os
import time
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success, wait_until
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

SLOW_DISK_SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  char link_path[64], path[4096] = "";
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, ".version")) {
    close(creat("is_syncing", 0644));
    sleep(3);
  }
  return syscall(SYS_fsync, descriptor);
}
"""

trees = TreeNetwork()
trees.publish_tree("1", {"game.bin": generate_bytes(1)}, arguments=["--embargo"])
trees.set_channel("next", "1")
fetch = trees.start_fetch(
    "next",
    "starfall",
    ["--preload", "--wait"],
    timeout_s=3,
    environment=build_preload_environment(SLOW_DISK_SOURCE),
)
require_condition(wait_until(Path("is_syncing").exists, 10), "the preload has not synced its file")
if os.environ.get("CONTROL"):
    time.sleep(4)
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/1", trees.origins))
time.sleep(3)
trees.publish_tree("2", {"game.bin": generate_bytes(2)}, arguments=["--embargo"])
trees.set_channel("next", "2")
trees.run_publisher_command("release", [f"{NAME_PREFIX}/2"])
fetch.wait_for_exit(kill_after_s=15)
report_result(fetch.exit_code in (0, 4), f"expected exit 0 or 4, got {fetch.format_outcome()}")
