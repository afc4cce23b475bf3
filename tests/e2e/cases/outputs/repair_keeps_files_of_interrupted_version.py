"""Detects this fault: the repair of an output with parts of two versions keeps the files of the newer one.

An update is killed after it has installed its files. The player moves two directories behind links, so that
only a fetch can repair the output, and fetches the old version.

Expected: no file of the new version, and a later update through both links. CONTROL=1 recovers before the
move.
"""

import shutil
import signal
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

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
files = {"game": generate_bytes(1), "data/world.pak": generate_bytes(2)}
added_files = {"added.pak": generate_bytes(3), "data/added.pak": b"added", "maps/desert.map": b"map"}
trees.publish_tree("1.0", files)
trees.publish_tree("1.1", {**files, **added_files}, "1.0")
require_success(trees.fetch_tree("1.0", "starfall"))
update = trees.fetch_tree("1.1", "starfall", environment=build_preload_environment(KILLING_RENAME_SOURCE))
require_condition(update.exit_code == -signal.SIGKILL, f"expected a kill, got {update.format_outcome()}")
if IS_CONTROL:
    require_success(run_output_command(trees, "recover", "starfall"))
for name in ("data", "maps"):
    shutil.move(f"starfall/{name}", f"moved-{name}")
    Path("starfall", name).symlink_to(f"../moved-{name}")
require_success(trees.fetch_tree("1.0", "starfall"))
stale_paths = [path for path in added_files if Path("starfall", path).exists()]
update = trees.fetch_tree("1.1", "starfall")
report_result(not stale_paths and update.exit_code == 0 and Path("moved-maps/desert.map").exists()
              and not list_wrong_files("starfall", {**files, **added_files}),
              f"expected no stale file and exit 0, got {stale_paths} and {update.format_outcome()}")
