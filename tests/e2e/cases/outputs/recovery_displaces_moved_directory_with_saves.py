"""Detects this fault: `recover` displaces a moved directory if the update changes all its published files.

An update is killed during its commit. The player then moves a directory with a saved game behind a link.
The recovery displaces that link, and creates a directory without the saved game.

Expected: after `recover` and a fetch, the link and the saved game are in the output. CONTROL=1 moves the
directory before the update.
"""

import os
import shutil
import signal
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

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


def move_directory():
    shutil.move("starfall/data", "moved-data")
    Path("starfall/data").symlink_to("../moved-data")


trees = TreeNetwork()
versions = [{"game": Executable(generate_bytes(seed)), "data/world.pak": generate_bytes(seed + 10)}
            for seed in range(2)]
trees.publish_tree("1.0", versions[0])
trees.publish_tree("1.1", versions[1], "1.0")
require_success(trees.fetch_tree("1.0", "starfall"))
save_path = Path("starfall/data/slot1.save")
save_path.write_text("saved game")
if os.environ.get("CONTROL"):
    move_directory()
update = trees.fetch_tree("1.1", "starfall", environment=build_preload_environment(KILLING_RENAME_SOURCE))
require_condition(update.exit_code == -signal.SIGKILL, f"expected a kill, got {update.format_outcome()}")
if not os.environ.get("CONTROL"):
    move_directory()
recovery = run_output_command(trees, "recover", "starfall")
require_success(trees.fetch_tree("1.1", "starfall"))
report_result(save_path.exists() and save_path.parent.is_symlink(),
              f"expected {save_path} behind the link; recover gave {recovery.format_outcome()}")
