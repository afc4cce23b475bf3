"""Detects this fault: `recover` displaces a moved directory if the interrupted update has created it.

An update is killed after it has installed the file of a new directory. The player adds a file to that
directory, and moves it behind a link. The recovery displaces the link.

Expected: after `recover` and a fetch, the link and the player's file are in the output. CONTROL=1 recovers
before the move.
"""

import shutil
import signal
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import TreeNetwork, generate_bytes

KILLING_RENAME_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <string.h>

int rename(const char* source, const char* destination) {
  if (strstr(destination, "commit.committed")) raise(SIGKILL);
  return ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(source, destination);
}
"""

trees = TreeNetwork()
files = {"game": generate_bytes(1), "world.pak": generate_bytes(2)}
trees.publish_tree("1.0", files)
trees.publish_tree("1.1", {**files, "maps/desert.map": generate_bytes(3)}, "1.0")
require_success(trees.fetch_tree("1.0", "starfall"))
update = trees.fetch_tree("1.1", "starfall", environment=build_preload_environment(KILLING_RENAME_SOURCE))
require_condition(update.exit_code == -signal.SIGKILL, f"expected a kill, got {update.format_outcome()}")
if IS_CONTROL:
    require_success(run_output_command(trees, "recover", "starfall"))
custom_path = Path("starfall/maps/custom.map")
custom_path.write_text("the player's map")
shutil.move("starfall/maps", "moved-maps")
Path("starfall/maps").symlink_to("../moved-maps")
recovery = run_output_command(trees, "recover", "starfall")
require_success(trees.fetch_tree("1.1", "starfall"))
report_result(custom_path.exists() and custom_path.parent.is_symlink(),
              f"expected {custom_path} behind the link; recover gave {recovery.format_outcome()}")
