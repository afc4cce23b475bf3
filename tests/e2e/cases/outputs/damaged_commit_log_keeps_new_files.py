"""Detects this fault: after an interrupted commit whose log is damaged, the repairing fetch exits 0 with
files of two versions.

Expected: a fetch that exits 0 leaves no file of version 2. CONTROL=1 leaves the log intact.
"""

import os
import signal
from pathlib import Path

from harness import build_preload_environment, flip_bit, report_result, require_condition, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

KILL_SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char* source, const char* destination) {
  if (strstr(destination, "commit.committed")) raise(SIGKILL);
  return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}
"""

trees = TreeNetwork()
trees.publish_tree("1", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2)), "plugins/new.so": generate_bytes(3)}, "1")
require_success(trees.fetch_tree("1", "starfall"))
fetch = trees.fetch_tree("2", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(fetch.exit_code == -signal.SIGKILL, f"expected a kill, got {fetch.format_outcome()}")
if not os.environ.get("CONTROL"):
    flip_bit(Path("starfall.rankcast/commit.installing"), 40)
require_success(trees.fetch_tree("1", "starfall"))
has_plugin = Path("starfall/plugins/new.so").exists()
report_result(not has_plugin, f"the plug-in of version 2 remains after the fetch of version 1: {has_plugin}")
