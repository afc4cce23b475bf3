"""Detects this fault: after an interrupted commit of release 3e2d03f, a fetch confuses the links of that
commit with those of directories that the player has moved.

Version 2 has two links to a directory outside the output. After the kill, the player moves a directory with
files, an empty one, and an empty one that only version 2 has.

Expected: a fetch of version 1 exits 0, keeps the player's links, and writes nothing through the others. With
CONTROL=1, version 2 has files instead of links. The script reads the earlier program's path from
RANKCAST_3E2D03F.
"""

import shutil
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import SymbolicLink, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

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
for directory in ("outside", "source-1/saves", "source-2/saves", "source-2/mods"):
    Path(directory).mkdir(parents=True)
common_files = {f"data/{index}.pak": generate_bytes(index) for index in range(6)}
files = {**common_files, "audio/music.ogg": b"music", "video": b"archive"}
links = {"audio": SymbolicLink("../outside"), "video/clips": SymbolicLink("../../outside")}
trees.publish_tree("1", files)
trees.publish_tree("2", {**common_files, **(dict.fromkeys(links, b"file") if IS_CONTROL else links)}, "1")
current_binary = trees.network.binary
trees.network.binary = get_release_binary("RANKCAST_3E2D03F")
require_success(trees.fetch_tree("1", "starfall"))
trees.fetch_tree("2", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(has_update_marker("starfall"), "the commit was not interrupted")
moved_names = ["data", "saves", "mods"]
for name in moved_names:
    shutil.move(f"starfall/{name}", f"moved-{name}")
    Path("starfall", name).symlink_to(f"../moved-{name}")
trees.network.binary = current_binary
fetch = trees.fetch_tree("1", "starfall")
link_names = {path.name for path in Path("starfall").iterdir() if path.is_symlink()}
report_result(fetch.exit_code == 0 and link_names == set(moved_names) and not any(Path("outside").iterdir())
              and not list_wrong_files("starfall", files),
              f"expected version 1 with the links {moved_names}, got {link_names}, {fetch.format_outcome()}")
