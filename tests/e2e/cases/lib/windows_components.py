"""Installs components with the Windows client, beside a program that holds files open."""

import os
import subprocess

from harness import require_condition
from installation import OUTPUT, PRODUCT, ComponentNetwork
from tree_network import NAME_PREFIX
from wine_client import WindowsClient

SHARE_NONE, SHARE_READ, SHARE_READ_WRITE, SHARE_ALL = 0, 1, 3, 7

GAME_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <windows.h>

/* Opens each PATH SHARE_MODE pair of its arguments, and exits at the end of its input. */
int main(int argument_count, char** arguments) {
  for (int index = 1; index + 1 < argument_count; index += 2) {
    if (CreateFileA(arguments[index], GENERIC_READ, atoi(arguments[index + 1]), NULL, OPEN_EXISTING,
                    FILE_FLAG_BACKUP_SEMANTICS, NULL) == INVALID_HANDLE_VALUE)
      return 1;
  }
  puts("running");
  fflush(stdout);
  getchar();
}
"""


class WindowsComponentNetwork(ComponentNetwork):
    def __init__(self):
        super().__init__()
        self.windows = WindowsClient()
        self.game_program = self.windows.compile_program("game", GAME_SOURCE)

    def fetch_component(self, label, *arguments, output=OUTPUT):
        return self.windows.fetch_name(f"{NAME_PREFIX}/{label}", self.router, output, *arguments)

    def run_offline_command(self, kind, *arguments, output=OUTPUT):
        return self.windows.run_command(kind, output, *arguments)

    def uninstall_component(self, component, output=OUTPUT):
        return self.run_offline_command("uninstall", f"{PRODUCT}/{component}", output=output)

    def start_game(self, *arguments, program=None):
        """`arguments` are pairs of a path and its share mode. communicate() ends the process."""
        game = self.windows.start_program(
            os.path.abspath(program or self.game_program), *arguments, stdin=subprocess.PIPE
        )
        require_condition(game.stdout.readline().strip() == "running", "the game has not started")
        return game

    def set_attribute(self, option, path):
        """Runs attrib.exe, for example with the option +R."""
        process = self.windows.start_program("attrib.exe", option, str(path).replace("/", "\\"))
        require_condition(
            process.communicate() and process.returncode == 0, f"attrib {option} {path} has failed"
        )
