"""Detects this fault: the fetch of an expansion removes the update marker of a game that still has parts
of two versions.

Expected: `recover` exits 0 only for a whole version of the game. CONTROL=1 leaves out the expansion.
"""

import os
import signal
from pathlib import Path

from harness import build_preload_environment, flip_bit, report_result, require_condition
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

KILL_SOURCE = r"""
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int renameat2(int source_directory, const char* source, int directory, const char* path, unsigned flags) {
  if (strstr(path, "starfall/level.pak")) raise(SIGKILL);
  return syscall(SYS_renameat2, source_directory, source, directory, path, flags);
}
"""

trees = TreeNetwork()
versions = [
    {"game.bin": Executable(generate_bytes(seed)), "level.pak": generate_bytes(seed + 10)} for seed in (1, 2)
]
trees.publish_tree("game/1", versions[0])
trees.publish_tree("game/2", versions[1], "game/1")
trees.publish_tree("expansion/1", {"dlc/expansion.pak": generate_bytes(3)})
require_condition(trees.fetch_tree("game/1", "starfall").exit_code == 0, "the installation has failed")
fetch = trees.fetch_tree("game/2", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(fetch.exit_code == -signal.SIGKILL, f"expected a kill, got {fetch.format_outcome()}")
flip_bit(Path("starfall.rankcast/commit.installing"), 40)
if not os.environ.get("CONTROL"):
    trees.fetch_tree("expansion/1", "starfall")

recovery = run_output_command(trees, "recover", "starfall")
wrong_files = [list_wrong_files("starfall", version) for version in versions]
report_result(
    recovery.exit_code != 0 or not all(wrong_files),
    f"recover gave {recovery.format_outcome()}; wrong files of versions 1 and 2: {wrong_files}",
)
