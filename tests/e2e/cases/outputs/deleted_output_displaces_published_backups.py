"""Detects this fault: the player deletes the output after a killed commit, and the next fetch displaces the
backups of unmodified files, which then occupy the disk for good.

Expected: only the edited file is displaced. CONTROL=1 keeps the output.
"""

import shutil
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes

KILL_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
int rename(const char* source, const char* destination) {
  if (strstr(destination, "commit.installing")) raise(SIGKILL);
  return ((int (*)(const char*, const char*))dlsym(RTLD_NEXT, "rename"))(source, destination);
}
"""

trees = TreeNetwork()
trees.publish_tree("1", {"game": Executable(generate_bytes(1)), "settings.cfg": b"version 1"})
trees.publish_tree("2", {"game": Executable(generate_bytes(2)), "settings.cfg": b"version 2"}, "1")
require_success(trees.fetch_tree("1", "starfall"))
Path("starfall/settings.cfg").write_bytes(b"edited")
update = trees.fetch_tree("2", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(update.exit_code == -9, f"expected a kill, got {update.format_outcome()}")
if not IS_CONTROL:
    shutil.rmtree("starfall")
displaced_paths = require_success(trees.fetch_tree("2", "starfall")).result["displaced"]
contents = [Path(path).read_bytes()[:6] for path in displaced_paths]
report_result(contents == [b"edited"], f"expected only the edited file, got {displaced_paths}")
