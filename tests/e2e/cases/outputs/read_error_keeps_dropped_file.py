"""Detects this fault: after one read error, an update exits 0 and keeps an intact, dropped file for good.

Version 2 drops a plug-in. During the update, one read of that file fails with EIO, as on a flaky USB disk.

Expected: a second fetch, without errors, leaves no plug-in. CONTROL=1 injects no error.
"""

import os
from pathlib import Path

from harness import build_preload_environment, report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

READ_ERROR_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  static int has_failed;
  char link_path[64], path[4096] = "";
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "cheats.so") && !has_failed++) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size_bytes, offset);
}
"""

trees = TreeNetwork()
second_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", {**second_version, "plugins/cheats.so": generate_bytes(2)})
trees.publish_tree("2", second_version, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")
environment = None if os.environ.get("CONTROL") else build_preload_environment(READ_ERROR_SOURCE)
update = trees.fetch_tree("stable", "starfall", environment=environment)
require_success(trees.fetch_tree("stable", "starfall"))
has_dropped_file = Path("starfall/plugins/cheats.so").exists()
report_result(not has_dropped_file, f"the update gave {update.format_outcome()}; after a second fetch, "
                                    f"the dropped file exists: {has_dropped_file}")
