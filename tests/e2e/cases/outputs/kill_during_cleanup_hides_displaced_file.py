"""Detects this fault: a displaced file is never reported if the fetch is killed while it deletes its preload.

The update displaces a file that the player has edited. The fetch deletes `unreported` before it cleans up,
and prints its report only afterwards.

Expected: the next fetch lists the file in `displaced`. CONTROL=1 kills the fetch earlier, when it removes
the update marker.
"""

import os
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

KILL_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int remove(const char* path) {
  if (strstr(path, getenv("FATAL_PATH"))) kill(getpid(), SIGKILL);
  return ((int (*)(const char*))dlsym(RTLD_NEXT, "remove"))(path);
}
"""

trees = TreeNetwork()
trees.publish_tree("1", {"game": Executable(generate_bytes(1)), "settings.cfg": b"version 1"})
trees.publish_tree("2", {"game": Executable(generate_bytes(2)), "settings.cfg": b"version 2"}, "1")
require_success(trees.fetch_tree("1", "starfall"))
Path("starfall/settings.cfg").write_bytes(b"edited by the player")
require_success(trees.fetch_tree("2", "starfall", ["--preload"]))
environment = {**build_preload_environment(KILL_SOURCE),
               "FATAL_PATH": ".rankcast-updating" if os.environ.get("CONTROL") else ".version"}
update = trees.fetch_tree("2", "starfall", environment=environment)
require_condition(update.exit_code == -9 and "settings.cfg" not in update.stderr, "the fetch was not killed")
require_condition(Path("starfall.rankcast/displaced/settings.cfg.1").exists(), "no file is displaced")
displaced_paths = require_success(trees.fetch_tree("2", "starfall")).result["displaced"]
report_result(bool(displaced_paths), f"expected 1 displaced path, got {len(displaced_paths)}")
