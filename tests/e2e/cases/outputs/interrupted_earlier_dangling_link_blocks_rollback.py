"""Detects this fault: a dangling link from an interrupted commit of release 3e2d03f makes a fetch exit 6.

Version 2 replaces a file with a directory that has a link, and 3e2d03f is killed during that commit. The
current release then fetches version 1, and takes that link for the player's.

Expected: exit 0 and exactly version 1. With CONTROL=1, the current release is the one that is killed.
The script reads the earlier program's path from RANKCAST_3E2D03F.
"""

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import SymbolicLink, TreeNetwork, generate_bytes, has_update_marker

KILL_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
int remove(const char* path) {
  if (strstr(path, ".rankcast-updating")) raise(SIGKILL);
  return ((int (*)(const char*))dlsym(RTLD_NEXT, "remove"))(path);
}
"""

trees = TreeNetwork()
common_files = {f"data/{index}.pak": generate_bytes(index) for index in range(6)}
files = {**common_files, "audio": b"archive"}
trees.publish_tree("1", files)
trees.publish_tree("2", {**common_files, "audio/music.ogg": SymbolicLink("../user.ogg")}, "1")
current_binary = trees.network.binary
if not IS_CONTROL:
    trees.network.binary = get_release_binary("RANKCAST_3E2D03F")
require_success(trees.fetch_tree("1", "starfall"))
trees.fetch_tree("2", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(has_update_marker("starfall"), "the commit was not interrupted")
trees.network.binary = current_binary
fetch = trees.fetch_tree("1", "starfall")
report_result(fetch.exit_code == 0 and read_tree("starfall") == files,
              f"expected exit 0 and version 1, got {fetch.format_outcome()}")
