"""Fails one read-only file system call of a command, and compares the outcome with a fault-free run."""

import itertools
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import Command, build_preload_environment, report_result, require_success
from installation import OUTPUT, PRODUCT
from operations import IS_CONTROL

FAULT_LOG = Path("fault.log")

READ_CALL_FAULT_SOURCE = r"""
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* Fails with EIO the call number FAULT_INDEX among those whose text "CALL PATH" has FAULT_PATTERN. */
static int inject_fault(const char* call_name, const char* path) {
  static int call_count;
  char text[4200];
  snprintf(text, sizeof text, "%s %s\n", call_name, path);
  if (!strstr(path, "library") || !strstr(text, getenv("FAULT_PATTERN")) ||
      __atomic_fetch_add(&call_count, 1, __ATOMIC_SEQ_CST) != atoi(getenv("FAULT_INDEX")))
    return 0;
  FILE* log = fopen(getenv("FAULT_LOG"), "w");
  fputs(text, log);
  fclose(log);
  errno = EIO;
  return 1;
}

DIR* opendir(const char* path) {
  DIR* (*call)(const char*) = dlsym(RTLD_NEXT, "opendir");
  return inject_fault("opendir", path) ? NULL : call(path);
}

int lstat(const char* path, struct stat* status) {
  int (*call)(const char*, struct stat*) = dlsym(RTLD_NEXT, "lstat");
  return inject_fault("lstat", path) ? -1 : call(path, status);
}

int stat(const char* path, struct stat* status) {
  int (*call)(const char*, struct stat*) = dlsym(RTLD_NEXT, "stat");
  return inject_fault("stat", path) ? -1 : call(path, status);
}

ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  ssize_t (*call)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  char link_path[64], path[4096] = "";
  snprintf(link_path, sizeof link_path, "/proc/thread-self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof path - 1) > 0 && inject_fault("pread", path)) return -1;
  return call(descriptor, buffer, size_bytes, offset);
}
"""


def read_output_files():
    """Returns the bytes of each file of the output, without the client's own entries."""
    return {
        str(path.relative_to(OUTPUT)): path.read_bytes()
        for path in OUTPUT.rglob("*")
        if path.is_file() and not path.relative_to(OUTPUT).parts[0].startswith(".rankcast")
    }


def run_uninstall(trees, component, environment=None):
    process = subprocess.Popen(
        [trees.network.binary, "uninstall", OUTPUT, f"{PRODUCT}/{component}", "--json"],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        env={**os.environ, **(environment or {})},
    )
    return Command("uninstall", process, time.monotonic()).wait_for_exit()


def sweep_read_faults(run_command, pattern=""):
    """Yields (failed call, command) for each call that matches `pattern`, and then (None, command)
    without a fault.

    `run_command` takes the command's environment. Each run starts from the present state of the output.
    """
    environment = {
        **build_preload_environment(READ_CALL_FAULT_SOURCE),
        "FAULT_PATTERN": "no such call" if IS_CONTROL else pattern,
        "FAULT_LOG": str(FAULT_LOG.absolute()),
    }
    subprocess.run(["cp", "-a", OUTPUT.parent, "snapshot"], check=True)
    for index in itertools.count():
        shutil.rmtree(OUTPUT.parent)
        subprocess.run(["cp", "-a", "snapshot", OUTPUT.parent], check=True)
        FAULT_LOG.unlink(missing_ok=True)
        command = run_command({**environment, "FAULT_INDEX": str(index)})
        if not FAULT_LOG.exists():
            yield None, command
            return
        yield FAULT_LOG.read_text().strip().replace(f"{os.getcwd()}/", ""), command


def report_read_faults(run_command, pattern, expected_files, run_next_command=lambda: None):
    """Passes if each run exits with an error, or leads to `expected_files` after `run_next_command`."""
    wrong_calls, run_count = [], 0
    for call, command in sweep_read_faults(run_command, pattern):
        run_count += 1
        if call is None:
            require_success(command)
        if command.exit_code > 0:
            continue
        run_next_command()
        if command.exit_code < 0 or read_output_files() != expected_files:
            wrong_calls.append(call)
            example = read_output_files()
    if wrong_calls:
        report_result(
            False,
            (
                f"{len(wrong_calls)} of {run_count} runs did not report EIO; expected {expected_files}, "
                f"got {example} after EIO in {wrong_calls[-1]}"
            ),
        )
    report_result(True, f"each of {run_count} runs has reported an error or has the expected files")
