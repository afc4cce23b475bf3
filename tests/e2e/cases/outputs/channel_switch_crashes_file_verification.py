"""Detects this fault: a launcher crashes if its channel moves from a plain file to a packed one while it
verifies the file.

Expected: the verification ends with a match for version 1, or a mismatch for version 2. CONTROL=1 sets
the channel before the verification.
"""

import os
import subprocess
from pathlib import Path

from client_library import MISMATCH, OK, compile_program
from harness import build_preload_environment, report_result, require_condition, require_success, wait_until
from outputs import publish_single_file
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

SLOW_DISK_SOURCE = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void* buffer, size_t size_bytes, off64_t offset) {
  if (size_bytes >= 65536) close(creat("is_reading", 0644));
  if (access("is_switched", F_OK) != 0) usleep(size_bytes / 2);
  ssize_t (*read_range)(int, void*, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  return read_range(descriptor, buffer, size_bytes, offset);
}
ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  return pread64(descriptor, buffer, size_bytes, offset);
}
"""
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  const char* paths[] = {arguments[2], NULL};
  const char* key_files[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "patch.bin";
  options.paths = paths;
  options.trusted_key_files = key_files;
  options.mode = RANKCAST_MODE_VERIFY;
  rankcast_fetch* fetch;
  if (rankcast_start_fetch(&options, &fetch) != RANKCAST_OK) return 100;
  int status;
  rankcast_release release;
  while ((status = rankcast_wait_for_fetch(fetch, 10)) == RANKCAST_RUNNING) {
    rankcast_get_release(fetch, &release);
    if (release.channel_version == 2) fclose(fopen("is_switched", "w"));
  }
  rankcast_get_release(fetch, &release);
  printf("%s", release.name);
  rankcast_destroy_fetch(fetch);
  return status;
}
"""

trees = TreeNetwork()
launcher = compile_program("launcher", LAUNCHER_SOURCE)
first_content = generate_bytes(1, 16_000_000)
publish_single_file(trees, "1", first_content)
publish_single_file(trees, "2", generate_bytes(2) + first_content[100_000:], "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "patch.bin"))
link = trees.network.add_link(trees.router, mbps=20, rtt_ms=600)
if os.environ.get("CONTROL"):
    trees.set_channel("stable", "2")
process = subprocess.Popen(
    [launcher, f"{NAME_PREFIX}/stable", f"{link},pinned"],
    stdout=subprocess.PIPE,
    text=True,
    env={**os.environ, **build_preload_environment(SLOW_DISK_SOURCE)},
)
require_condition(wait_until(Path("is_reading").exists, 15), "the launcher has not read the output")
if not os.environ.get("CONTROL"):
    trees.set_channel("stable", "2")
name = process.communicate(timeout=20)[0]
report_result(
    (process.returncode, name) in ((OK, f"{NAME_PREFIX}/1"), (MISMATCH, f"{NAME_PREFIX}/2")),
    (
        "expected a match with version 1 or a mismatch with version 2, "
        f"got exit {process.returncode} for '{name}'"
    ),
)
