"""Detects this fault: `recover` reports a completed update, although it has cut off the unchanged files.

An update is killed during its commit. The player then moves a directory of the game behind a link.
The recovery displaces that link, and creates a directory with only the changed files.

Expected: if `recover` exits 0, the output has one whole version. CONTROL=1 does not move the directory.
"""

import os
import shutil
import signal
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

KILLING_RENAME_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <string.h>

int rename(const char* source, const char* destination) {
  int (*rename_file)(const char*, const char*) = dlsym(RTLD_NEXT, "rename");
  const int result = rename_file(source, destination);
  if (strstr(destination, "commit.installing")) raise(SIGKILL);
  return result;
}
"""

trees = TreeNetwork()
versions = [{"game": Executable(generate_bytes(seed)), "data/maps.pak": generate_bytes(seed + 10),
             "data/world.pak": generate_bytes(20)} for seed in range(2)]
trees.publish_tree("1.0", versions[0])
trees.publish_tree("1.1", versions[1], "1.0")
require_success(trees.fetch_tree("1.0", "starfall"))
update = trees.fetch_tree("1.1", "starfall", environment=build_preload_environment(KILLING_RENAME_SOURCE))
require_condition(update.exit_code == -signal.SIGKILL, f"expected a kill, got {update.format_outcome()}")
if not os.environ.get("CONTROL"):
    shutil.move("starfall/data", "moved-data")
    Path("starfall/data").symlink_to("../moved-data")
recovery = run_output_command(trees, "recover", "starfall")
wrong_paths = min((list_wrong_files("starfall", version) for version in versions), key=len)
update = require_success(trees.fetch_tree("1.1", "starfall"))
require_condition(not list_wrong_files("starfall", versions[1]) and not update.result["displaced"],
                  f"expected the next fetch to install 1.1 and displace nothing, got {update.result}")
report_result(recovery.exit_code in (6, 7) or (recovery.exit_code == 0 and not wrong_paths),
              f"expected a whole version or an error, got exit {recovery.exit_code}, the action "
              f"{recovery.result.get('action')} and the missing or wrong files {wrong_paths}")
