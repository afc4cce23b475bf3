"""Detects this fault: after an interrupted commit of release 3e2d03f, a fetch takes a published link out of
the output for a moved directory.

Version 2 replaces a directory with a link to ../common, and 3e2d03f is killed during that commit. The
directory is empty, or its entries sort last. The current release then fetches version 1 and keeps the link.

Expected: exit 0, exactly version 1, and no file in ../common. With CONTROL=1, the current release is the one
that is killed. The script reads the earlier program's path from RANKCAST_3E2D03F.
"""

from pathlib import Path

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
current_binary = trees.network.binary
earlier_binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_3E2D03F")
kill_environment = build_preload_environment(KILL_SOURCE)
common_files = {f"data/{index}.pak": generate_bytes(index) for index in range(6)}
failures = []
for directory, directory_files in (("cache", {}), ("video", {"video/intro.ogv": b"intro"}),
                                   ("voice", {"voice/intro.ogg": b"intro"})):
    output, link_target = Path(directory, "starfall"), Path(directory, "common")
    link_target.mkdir(parents=True)
    Path(f"source-{directory}-1", directory).mkdir(parents=True)
    files = {**common_files, **directory_files}
    trees.publish_tree(f"{directory}-1", files)
    linked_files = {**common_files, directory: SymbolicLink("../common")}
    trees.publish_tree(f"{directory}-2", linked_files, f"{directory}-1")
    trees.network.binary = earlier_binary
    require_success(trees.fetch_tree(f"{directory}-1", output))
    killed_fetch = trees.fetch_tree(f"{directory}-2", output, environment=kill_environment)
    require_condition(has_update_marker(output) and (output / directory).is_symlink(),
                      f"expected an interrupted commit with the link, got {killed_fetch.format_outcome()}")
    if directory == "voice":
        link_target.touch()  # Its change time is now that of a directory which has moved since the kill.
    trees.network.binary = current_binary
    fetch = trees.fetch_tree(f"{directory}-1", output)
    is_link, outside_files = (output / directory).is_symlink(), list(read_tree(link_target))
    if fetch.exit_code != 0 or is_link or outside_files or read_tree(output) != files:
        failures.append(f"{directory}: {fetch.format_outcome()}, {is_link=}, {outside_files=}")
report_result(not failures, f"expected exit 0 and exactly version 1, got {failures}")
