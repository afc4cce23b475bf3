"""Detects this fault: a fetch that is suspended after its last byte commits a withdrawn version, and
reports it as confirmed.

Expected: the fetch installs the channel's current target. CONTROL=1 stops it while data is still missing.
"""

import os
import signal
import time
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success, wait_until
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

STOP_SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stop_once(int descriptor) {
  char link_path[64], path[4096] = "";
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) <= 0 || !strstr(path, "/staging/")) return;
  if (close(open("is_stopped", O_CREAT | O_EXCL, 0644)) == 0) raise(SIGSTOP);
}
#if STOPS_AT_WRITE
ssize_t pwrite(int descriptor, const void* bytes, size_t size_bytes, off_t offset) {
  stop_once(descriptor);
  return syscall(SYS_pwrite64, descriptor, bytes, size_bytes, offset);
}
#else
int fsync(int descriptor) { stop_once(descriptor); return syscall(SYS_fsync, descriptor); }
#endif
"""

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2, 12_000_000))})
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")
link = trees.network.add_link(trees.router, mbps=50, rtt_ms=40)
environment = build_preload_environment(
    f"#define STOPS_AT_WRITE {int('CONTROL' in os.environ)}\n{STOP_SOURCE}"
)
fetch = trees.start_fetch("stable", "starfall", paths=[f"{link},pinned"], environment=environment)
require_condition(wait_until(Path("is_stopped").exists, 15), "the fetch has not stopped")
trees.router.restart_process()
trees.set_channel("stable", "1")
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
time.sleep(10)
fetch.process.send_signal(signal.SIGCONT)
result = require_success(fetch.wait_for_exit(20)).result
report_result(
    not list_wrong_files("starfall", first_version),
    f"expected version 1, got {result['name']} with confirmed_by_origins {result['confirmed_by_origins']}",
)
