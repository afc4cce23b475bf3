"""Detects this fault: the library aborts the launcher if memory is exhausted while it reads the records of
the installed products.

The launcher verifies a game of many files, with different limits of its address space.

Expected: no launcher dies of a signal. CONTROL=1 leaves 1 GB more.
"""

import collections
import subprocess
from pathlib import Path

from client_library import compile_program
from harness import mount_tmpfs, report_result, require_success
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, TreeNetwork

FILE_COUNT = 3000
EXTRA_BYTES = 10**9 if IS_CONTROL else 0
LAUNCHER_SOURCE = r"""
#include <malloc.h>
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

// Arguments: name, path and free_bytes.
int main(int argument_count, char** arguments) {
  mallopt(M_ARENA_MAX, 1);  // The arena of a thread would reserve 64 MiB.
  long page_count = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &page_count) != 1) return 100;
  const rlim_t limit_bytes = page_count * getpagesize() + atol(arguments[3]);
  setrlimit(RLIMIT_AS, &(struct rlimit){limit_bytes, limit_bytes});
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});

  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "disk/game";
  options.mode = RANKCAST_MODE_VERIFY;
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
trees.publish_tree("1.0", {f"textures/level/asset{index}": b"%d" % index for index in range(FILE_COUNT)})
Path("disk").mkdir()
mount_tmpfs("disk", 100_000_000)
require_success(trees.fetch_tree("1.0", "disk/game"))
launcher = compile_program("launcher", LAUNCHER_SOURCE)
runs = [
    subprocess.run(
        [launcher, f"{NAME_PREFIX}/1.0", str(trees.router), str(free_bytes + EXTRA_BYTES)],
        capture_output=True,
        text=True,
        timeout=20,
    )
    for free_bytes in range(26_000_000, 32_000_000, 100_000)
]
exit_codes = collections.Counter(run.returncode for run in runs)
messages = {" ".join(run.stderr.split())[:100] for run in runs if run.stderr}
report_result(set(exit_codes) <= {0, 1}, f"exit codes: {dict(exit_codes)}; messages: {sorted(messages)}")
