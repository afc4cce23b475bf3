"""Detects this fault: on Windows, the exit of a thread that has called the C API corrupts the heap of the
launcher.

Expected: the launcher completes 30 fetches, or 30 recoveries, each on its own thread. CONTROL=1 makes the
same calls on the main thread, beside threads that do not call the library. It needs wine and
`scripts/cross-build windows-x86_64`.
"""

import os
import subprocess

from harness import NAME, report_result
from tree_network import TreeNetwork
from wine_client import WindowsClient

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdio.h>
#include <string.h>
#include <windows.h>

static char** arguments; /* Operation, name, path, CONTROL. */

static DWORD WINAPI run_operation(void* is_enabled) {
  if (!is_enabled) return 0;
  if (strcmp(arguments[1], "recovery") == 0) return rankcast_recover_output("game", NULL);
  const char* paths[] = {arguments[3], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[2];
  options.output_path = "patch.bin";
  options.paths = paths;
  options.trusted_key_files = keys;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}

static LONG WINAPI report_exception(EXCEPTION_POINTERS* exception) {
  fprintf(stderr, "exception %lx", exception->ExceptionRecord->ExceptionCode);
  fflush(stderr);
  return TerminateProcess(GetCurrentProcess(), 70);
}

int main(int argument_count, char** argument_values) {
  arguments = argument_values;
  SetUnhandledExceptionFilter(report_exception);
  const bool is_control = arguments[4][0] == '1';
  for (int index = 0; index < 30; ++index) {
    HANDLE thread = CreateThread(NULL, 0, run_operation, is_control ? NULL : arguments, 0, NULL);
    DWORD status = 0;
    WaitForSingleObject(thread, INFINITE);
    GetExitCodeThread(thread, &status);
    CloseHandle(thread);
    if (is_control) status = run_operation(arguments);
    if (status != RANKCAST_OK) return status;
    putchar('.');
    fflush(stdout);
  }
}
"""

trees = TreeNetwork()
trees.network.publish_content(100_000, trees.origins)
windows = WindowsClient()
launcher = windows.compile_program("launcher", LAUNCHER_SOURCE)
exit_codes, descriptions = [], []
for operation in ("fetch", "recovery"):
    process = windows.start_program(launcher, operation, NAME, trees.router, os.environ.get("CONTROL", "0"))
    try:
        stdout, stderr = process.communicate(timeout=30)
    except subprocess.TimeoutExpired:
        process.kill()
        stdout, stderr = "", "hang"
    exit_codes.append(process.returncode)
    descriptions.append(
        f"{operation}: exit {process.returncode} after {stdout.count('.')} of 30 {stderr[-40:]}".strip()
    )
report_result(exit_codes == [0, 0], "; ".join(descriptions))
