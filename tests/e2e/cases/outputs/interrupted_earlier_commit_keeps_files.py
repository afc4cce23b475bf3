"""Detects this fault: release 3e2d03f is killed during its commit of version 2. The current release then
installs version 1 or 3, exits 0, and leaves the files of version 2 in the output for good.

Expected: the output has only the fetched version and the player's save. With CONTROL=1, the current release
is the one that is killed. The script reads the earlier program's path from RANKCAST_3E2D03F.
"""

from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker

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
versions = {
    label: {**common_files, "game": Executable(generate_bytes(label)), f"patch-{label}/a.pak": label.encode()}
    for label in "123"
}
for label, base_label in (("1", None), ("2", "1"), ("3", "2")):
    trees.publish_tree(label, versions[label], base_label)
environment = build_preload_environment(KILL_SOURCE)
current_binary = trees.network.binary
differences = {}
for label in "13":
    output = f"output-{label}"
    trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_3E2D03F")
    require_success(trees.fetch_tree("1", output))
    Path(output, "save").write_bytes(b"save")
    trees.fetch_tree("2", output, environment=environment)
    require_condition(has_update_marker(output), "the commit was not interrupted")
    trees.network.binary = current_binary
    require_success(trees.fetch_tree(label, output))
    differences[label] = set(read_tree(output)) ^ {"save", *versions[label]}
report_result(not any(differences.values()), f"expected no other path, got {differences}")
