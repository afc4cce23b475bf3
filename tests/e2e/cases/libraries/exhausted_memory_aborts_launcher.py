"""Detects this fault: when memory is exhausted, the library aborts the launcher instead of ending the
fetch.

Expected: no launcher dies of a signal. CONTROL=1 leaves 1 GB more.
"""

import collections
import os
import shutil
import subprocess
from pathlib import Path

from client_library import compile_program
from harness import mount_tmpfs, report_result, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

EXTRA_BYTES = 10**9 if os.environ.get("CONTROL") == "1" else 0
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  long page_count = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &page_count) != 1) return 100;
  const rlim_t limit_bytes = page_count * getpagesize() + atol(arguments[3]);
  setrlimit(RLIMIT_AS, &(struct rlimit){limit_bytes, limit_bytes});
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});

  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "disk/library/game";
  options.paths = paths;
  options.trusted_key_files = keys;
  options.timeout_s = 2;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}
"""

trees = TreeNetwork()
files = {f"asset{index}": generate_bytes(index, 1_500_000) for index in range(4)}
trees.publish_tree("1.0", files)
trees.publish_tree(
    "2.0",
    {**files, "asset0": b"x" + files["asset0"], "new": generate_bytes(9, 3_000_000)},
    "1.0",
    ["--embargo"],
)
trees.run_publisher_command("release", [f"{NAME_PREFIX}/2.0"])
Path("disk").mkdir()
mount_tmpfs("disk", 100_000_000)
Path("disk/library").mkdir()
require_success(trees.fetch_tree("1.0", "disk/library/game"))
shutil.copytree("disk/library", "disk/backup")
launcher = compile_program("launcher", LAUNCHER_SOURCE)

exit_codes, messages = collections.Counter(), set()
for free_bytes in range(15_000_000, 35_000_000, 100_000):
    run = subprocess.run(
        [launcher, f"{NAME_PREFIX}/2.0", str(trees.router), str(free_bytes + EXTRA_BYTES)],
        capture_output=True,
        text=True,
        timeout=20,
    )
    exit_codes[run.returncode] += 1
    messages.update(line.strip()[:45] for line in run.stderr.splitlines() if "what()" in line)
    shutil.rmtree("disk/library")
    shutil.copytree("disk/backup", "disk/library")
report_result(min(exit_codes) >= 0, f"exit codes {dict(exit_codes)} {sorted(messages)}")
