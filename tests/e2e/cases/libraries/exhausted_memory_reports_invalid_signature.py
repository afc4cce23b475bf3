"""Detects this fault: if the launcher uses up its memory early in a fetch, the library reports a forged
record, or crashes.

Expected: each fetch succeeds or ends with kOtherError (docs/library.md, Errors). CONTROL=1 omits the
allocations.
"""

import collections
import subprocess

from client_library import compile_program
from harness import report_result
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

RUN_COUNT = 300
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

// Arguments: name, path, output, whether to allocate all memory, and delay_us.
int main(int argument_count, char** arguments) {
  long page_count = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &page_count) != 1) return 100;
  const rlim_t limit_bytes = page_count * getpagesize() + 100000000;
  setrlimit(RLIMIT_AS, &(struct rlimit){limit_bytes, limit_bytes});
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});

  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = arguments[3];
  options.paths = paths;
  options.trusted_key_files = keys;
  options.timeout_s = 3;
  rankcast_fetch* fetch;
  if (rankcast_start_fetch(&options, &fetch) != RANKCAST_OK) return 100;
  usleep(atoi(arguments[5]));
  for (size_t size_bytes = 1 << 20; atoi(arguments[4]) && size_bytes >= 16; size_bytes /= 2) {
    while (malloc(size_bytes) != NULL) {
    }
  }
  const rankcast_status status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}
"""

trees = TreeNetwork()
trees.publish_tree("1.0", {f"asset{index}": generate_bytes(index, 50_000) for index in range(3)})
launcher = compile_program("launcher", LAUNCHER_SOURCE)
runs = [
    subprocess.run(
        [
            launcher,
            f"{NAME_PREFIX}/1.0",
            str(trees.router),
            f"output{index}",
            str(int(not IS_CONTROL)),
            str(index * 100),
        ],
        capture_output=True,
        text=True,
        timeout=20,
    )
    for index in range(RUN_COUNT)
]
exit_codes = collections.Counter(run.returncode for run in runs)
messages = {" ".join(run.stderr.split()) for run in runs if run.stderr}
report_result(set(exit_codes) <= {0, 1}, f"exit codes: {dict(exit_codes)}; messages: {messages}")
