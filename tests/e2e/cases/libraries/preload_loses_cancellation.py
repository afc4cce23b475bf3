"""Detects this fault: a cancellation is lost while a waiting preload syncs its files, so
rankcast_destroy_fetch() blocks until the release.

Expected: the launcher and the command end within 15 s. CONTROL=1 cancels after the wait has begun.
"""

import os
import subprocess
import time

from client_library import compile_program
from harness import build_preload_environment, report_result, require_condition
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

IS_CONTROL = os.environ.get("CONTROL") == "1"
EXIT_TIMEOUT_S = 15
SLOW_SYNC_SOURCE = r"""
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) { usleep(500000); return syscall(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { usleep(500000); return syscall(SYS_fsync, descriptor); }
"""
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "game";
  options.paths = paths;
  options.trusted_key_files = keys;
  options.mode = RANKCAST_MODE_PRELOAD;
  options.waits_for_release = true;
  rankcast_fetch* fetch;
  if (rankcast_start_fetch(&options, &fetch) != RANKCAST_OK) return 2;
  rankcast_fetch_state state = {0};
  rankcast_release release = {0};
  while (arguments[3][0] == '1' ? !release.is_waiting : state.phase != RANKCAST_PHASE_COMMITTING) {
    if (rankcast_wait_for_fetch(fetch, 5) != RANKCAST_RUNNING) return 2;
    rankcast_get_fetch_state(fetch, &state);
    rankcast_get_release(fetch, &release);
  }
  dprintf(STDOUT_FILENO, "closing\n");
  rankcast_destroy_fetch(fetch);
}
"""


def wait_for_exit(process):
    try:
        return f"exit {process.wait(EXIT_TIMEOUT_S)}"
    except subprocess.TimeoutExpired:
        return "still running"


trees = TreeNetwork()
name = f"{NAME_PREFIX}/2.0"
trees.publish_tree(
    "2.0", {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(10)}, arguments=["--embargo"]
)
environment = build_preload_environment(SLOW_SYNC_SOURCE)

launcher_path = compile_program("launcher", LAUNCHER_SOURCE)
start_time = time.monotonic()
launcher = subprocess.Popen(
    [launcher_path, name, str(trees.router), str(int(IS_CONTROL))],
    stdout=subprocess.PIPE,
    env={**os.environ, **environment},
)
require_condition(launcher.stdout.readline(), "the preload has failed")
closing_delay_s = time.monotonic() - start_time
results = {"the launcher": wait_for_exit(launcher)}

command = trees.start_fetch("2.0", "game2", ["--preload", "--wait"], environment=environment)
time.sleep(closing_delay_s + (1 if IS_CONTROL else 0.2))
command.process.terminate()
results["the command"] = wait_for_exit(command.process)
report_result(
    "still running" not in results.values(), f"{EXIT_TIMEOUT_S} s after the cancellation: {results}"
)
