"""Detects this fault: on Windows, an update exits 0 and leaves a dropped file for good if the game holds
it open without sharing.

Expected: after the game has exited and the fetch has run again, old.pak is gone. CONTROL=1 opens the file
with FILE_SHARE_READ, which gives exit 6 and then a complete update. It needs wine and
`scripts/cross-build windows-x86_64`.
"""

import os
import subprocess

from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes
from wine_client import WindowsClient

SHARE_MODE = 1 if os.environ.get("CONTROL") == "1" else 0
GAME_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <windows.h>

int main(int argument_count, char** arguments) {
  HANDLE file = CreateFileA(arguments[1], GENERIC_READ, atoi(arguments[2]), NULL, OPEN_EXISTING, 0, NULL);
  puts(file == INVALID_HANDLE_VALUE ? "failed" : "open");
  fflush(stdout);
  getchar();
}
"""

trees = TreeNetwork()
windows = WindowsClient()
common_files = {"game.exe": generate_bytes(1), "base.pak": generate_bytes(2)}
trees.publish_tree("1.0", {**common_files, "old.pak": generate_bytes(3)})
trees.publish_tree("2.0", {**common_files, "new.pak": generate_bytes(4)}, "1.0")
require_success(windows.fetch_name(f"{NAME_PREFIX}/1.0", trees.router, "game"))

game = windows.start_program(
    windows.compile_program("holder", GAME_SOURCE), "game/old.pak", SHARE_MODE, stdin=subprocess.PIPE
)
require_condition(game.stdout.readline().strip() == "open", "the game has not opened old.pak")
first_fetch = windows.fetch_name(f"{NAME_PREFIX}/2.0", trees.router, "game")
game.communicate("\n")
require_success(windows.fetch_name(f"{NAME_PREFIX}/2.0", trees.router, "game"))
file_names = sorted(os.listdir("game"))
report_result(
    "old.pak" not in file_names,
    (
        f"the fetch beside the game exits {first_fetch.exit_code}; after a second fetch the output has"
        f" {file_names}"
    ),
)
