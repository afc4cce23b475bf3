"""Detects this fault: after `fetch --stage` is killed behind its commit log, `commit` installs the
version despite a withdrawal.

Expected: `commit` exits 4, and version 1 stays installed. CONTROL=1 leaves out the kill.
"""

import os
import signal

from harness import build_preload_environment, report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

KILL_SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char* source, const char* destination) {
  const int result = renameat(AT_FDCWD, source, AT_FDCWD, destination);
  if (strstr(destination, "commit.staged")) raise(SIGKILL);
  return result;
}
"""

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
environment = None if os.environ.get("CONTROL") else build_preload_environment(KILL_SOURCE)
fetch = trees.fetch_tree("2", "starfall", ["--stage"], environment=environment)
require_condition(fetch.exit_code == (-signal.SIGKILL if environment else 0), fetch.format_outcome())
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
fetch = trees.fetch_tree("2", "starfall", ["--stage"])
require_condition(fetch.exit_code == 4, f"expected exit 4 after the unpublish, got {fetch.format_outcome()}")

commit = run_output_command(trees, "commit", "starfall")
wrong_files = list_wrong_files("starfall", first_version)
report_result(
    commit.exit_code == 4 and not wrong_files,
    f"expected exit 4 and version 1, got {commit.format_outcome()}; changed files: {wrong_files}",
)
