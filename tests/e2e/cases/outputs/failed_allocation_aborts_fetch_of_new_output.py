"""Detects this fault: one failed allocation at the start of a fetch to a new output aborts the launcher.

Each child process fails one more of the calling thread's allocations, until the fetch starts.
Expected: no child is killed by a signal. CONTROL=1 fails no allocation.
"""

import subprocess

from client_library import compile_program
from harness import create_network, report_result, require_condition
from operations import IS_CONTROL

SOURCE = r"""
#include <rankcast/rankcast.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <new>

static thread_local long remaining_count = -1;

void* operator new(size_t size_bytes) {
  if (remaining_count-- == 0) throw std::bad_alloc();
  return malloc(size_bytes);
}

static void start_fetch(long allocation_index) {
  const char* paths[] = {"127.0.0.1:9", nullptr};
  const char* keys[] = {"keys/publisher.pub", nullptr};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = "/cilverne/starfall/1";
  options.output_path = "output";
  options.paths = paths;
  options.trusted_key_files = keys;
  rankcast_fetch* fetch = nullptr;
  remaining_count = allocation_index;
  rankcast_start_fetch(&options, &fetch);
  _exit(remaining_count >= 0);
}

int main(int, char** arguments) {
  int abort_count = 0;
  long index = atol(arguments[1]);
  for (int status = 0; !WIFEXITED(status) || WEXITSTATUS(status) == 0; ++index) {
    if (fork() == 0) start_fetch(index);
    wait(&status);
    abort_count += WIFSIGNALED(status);
  }
  printf("%d %ld\n", abort_count, index);
}
"""

create_network()
launcher = compile_program("launcher", SOURCE, "c++")
process = subprocess.run([launcher, "1000000" if IS_CONTROL else "0"], stdout=subprocess.PIPE, check=True)
abort_count, allocation_count = map(int, process.stdout.split())
require_condition(allocation_count > 100, f"expected over 100 allocations, got {allocation_count}")
report_result(abort_count == 0, f"expected no abort in {allocation_count} allocations, got {abort_count}")
