"""Detects this fault: if memory is exhausted during the first call of a process, each later fetch fails
although memory is available again.

The launcher allocates all but `free_bytes` of its address space, starts a fetch, then removes
the limit and fetches twice more.

Expected: the last fetch succeeds. CONTROL=1 runs one fetch before the allocations.
"""

import collections
import subprocess

from client_library import compile_program
from harness import report_result
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

static rankcast_status run_fetch(char** arguments) {
  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.mode = RANKCAST_MODE_INSPECT;
  options.paths = paths;
  options.trusted_key_files = keys;
  options.timeout_s = 2;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}

// Arguments: name, path, free_bytes, and whether to fetch before the allocations.
int main(int argument_count, char** arguments) {
  if (atoi(arguments[4]) && run_fetch(arguments) != RANKCAST_OK) return 100;
  long page_count = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &page_count) != 1) return 100;
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  setrlimit(RLIMIT_AS, &(struct rlimit){page_count * getpagesize() + 20000000, RLIM_INFINITY});
  void** last_block = NULL;
  for (void** block; (block = malloc(1000)) != NULL; last_block = block) *block = last_block;
  for (long freed_bytes = 0; freed_bytes < atol(arguments[3]); freed_bytes += 1000) {
    void** block = last_block;
    last_block = *block;
    free(block);
  }
  run_fetch(arguments);

  setrlimit(RLIMIT_AS, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
  run_fetch(arguments);
  const rankcast_status status = run_fetch(arguments);
  if (status != RANKCAST_OK) fputs(rankcast_get_error_message(), stderr);
  return status;
}
"""

trees = TreeNetwork()
trees.publish_tree("1.0", {"asset": generate_bytes(1)})
launcher = compile_program("launcher", LAUNCHER_SOURCE)
runs = [
    subprocess.run(
        [launcher, f"{NAME_PREFIX}/1.0", str(trees.router), str(free_bytes), str(int(IS_CONTROL))],
        capture_output=True,
        text=True,
        timeout=20,
    )
    for free_bytes in range(2_000_000, 3_500_000, 10_000)
]
exit_codes = collections.Counter(run.returncode for run in runs)
messages = {" ".join(run.stderr.split())[:100] for run in runs if run.stderr}
report_result(set(exit_codes) == {0}, f"exit codes: {dict(exit_codes)}; messages: {sorted(messages)}")
