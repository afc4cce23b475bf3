"""Detects this fault: a call of the C API from an atexit() handler writes to freed memory, and aborts the
launcher.

Expected: the launcher exits 0. CONTROL=1 calls the handler before main() returns.
"""

import subprocess

from client_library import compile_program
from harness import create_network, report_result

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdlib.h>
#include <unistd.h>
static rankcast_fetch* fetch;
static void release_fetch(void) {
  rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
}
int main(void) {
  const char* paths[] = {"127.0.0.1:7000", NULL};
  const char* key_files[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = "/cilverne/starfall/stable";
  options.output_path = "starfall";
  options.paths = paths;
  options.trusted_key_files = key_files;
  options.timeout_s = 0.5;
  if (rankcast_commit_output("starfall") != RANKCAST_NOT_FOUND) return 100;
  if (rankcast_start_fetch(&options, &fetch) != RANKCAST_OK) return 100;
  sleep(2);
  if (getenv("CONTROL")) {
    release_fetch();
  } else {
    atexit(release_fetch);
  }
  return 0;
}
"""

create_network()
launcher = subprocess.run([compile_program("launcher", LAUNCHER_SOURCE)], capture_output=True, text=True)
report_result(
    launcher.returncode == 0, f"expected exit 0, got exit {launcher.returncode} ({launcher.stderr.strip()})"
)
