"""Detects this fault: `commit` installs a version whose rollback the console has saved, if it cannot list the
directory of the channel's records.

Expected: `commit` fails, and version 1 stays. CONTROL=1 injects no error.
"""

from harness import build_preload_environment, report_result, require_success
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

LIST_ERROR_SOURCE = r"""
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
void* opendir(const char* path) {
  if (!strstr(path, ".rankcast-channels")) return ((void* (*)(const char*))dlsym(RTLD_NEXT, "opendir"))(path);
  errno = EIO;
  return 0;
}
"""

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
trees.set_channel("stable", "2")
require_success(trees.fetch_tree("stable", "starfall", ["--stage"]))
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "other-output"))
environment = None if IS_CONTROL else build_preload_environment(LIST_ERROR_SOURCE)
commit = run_output_command(trees, "commit", "starfall", environment=environment)
wrong_paths = list_wrong_files("starfall", first_version)
report_result(not wrong_paths, f"expected no changed file, got {wrong_paths} after {commit.format_outcome()}")
