"""Publishes components of one product, and runs the commands that change their shared output."""

import shutil
from pathlib import Path

from harness import build_preload_environment, require_success
from operations import run_rankcast, wait_until_ready
from outputs import run_output_command
from tree_network import TreeNetwork

PRODUCT = "starfall"
OUTPUT = Path("library/starfall")

RENAME_FAULT_SOURCE = r"""
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Injects the fault into each rename or link whose destination ends with FAULT_SUFFIX. */
static int inject_fault(const char* destination) {
  const char* suffix = getenv("FAULT_SUFFIX");
  const size_t length = strlen(destination);
  if (length < strlen(suffix) || strcmp(destination + length - strlen(suffix), suffix)) return 0;
  if (getenv("FAULT_KILLS")) kill(getpid(), SIGKILL);
  errno = EIO;
  return 1;
}

int rename(const char* source, const char* destination) {
  int (*call)(const char*, const char*) = dlsym(RTLD_NEXT, "rename");
  return inject_fault(destination) ? -1 : call(source, destination);
}

int link(const char* source, const char* destination) {
  int (*call)(const char*, const char*) = dlsym(RTLD_NEXT, "link");
  return inject_fault(destination) ? -1 : call(source, destination);
}

int renameat2(int source_fd, const char* source, int destination_fd, const char* destination,
              unsigned flags) {
  int (*call)(int, const char*, int, const char*, unsigned) = dlsym(RTLD_NEXT, "renameat2");
  return inject_fault(destination) ? -1 : call(source_fd, source, destination_fd, destination, flags);
}
"""

READ_FAULT_SOURCE = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  static int has_injected;
  ssize_t (*call)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  const char* suffix = getenv("FAULT_SUFFIX");
  char link_path[64], path[4096] = "";
  snprintf(link_path, sizeof link_path, "/proc/thread-self/fd/%d", descriptor);
  const ssize_t length = readlink(link_path, path, sizeof path - 1);
  if (length < (ssize_t)strlen(suffix) || strcmp(path + length - strlen(suffix), suffix) ||
      __atomic_exchange_n(&has_injected, 1, __ATOMIC_SEQ_CST))
    return call(descriptor, buffer, size_bytes, offset);
  errno = EIO;
  return -1;
}
"""


def build_read_fault(path_suffix):
    """Returns the environment in which the first read of a file with `path_suffix` fails with EIO."""
    return {**build_preload_environment(READ_FAULT_SOURCE), "FAULT_SUFFIX": path_suffix}


def build_rename_fault(destination_suffix, should_kill=False):
    """Returns the environment in which a rename to `destination_suffix` fails with EIO, or raises SIGKILL."""
    return {
        **build_preload_environment(RENAME_FAULT_SOURCE),
        "FAULT_SUFFIX": destination_suffix,
        **({"FAULT_KILLS": "1"} if should_kill else {}),
    }


class ComponentNetwork(TreeNetwork):
    """A `label` has the form COMPONENT/VERSION."""

    def __init__(self):
        super().__init__()
        wait_until_ready(*self.origins, self.router)
        OUTPUT.parent.mkdir()

    def publish_component(
        self, label, entries, base_label=None, priority=None, arguments=(), empty_directories=()
    ):
        shutil.rmtree(f"source-{label}", ignore_errors=True)
        for directory in empty_directories:
            Path(f"source-{label}", directory).mkdir(parents=True)
        statement = ["--product", PRODUCT, "--component", label.split("/")[0]]
        priority_arguments = [] if priority is None else [f"--priority={priority}"]
        return self.publish_tree(label, entries, base_label, [*statement, *priority_arguments, *arguments])

    def fetch_component(self, label, *arguments, **options):
        return self.fetch_tree(label, OUTPUT, arguments, **options)

    def install_components(self, *labels):
        for label in labels:
            require_success(self.fetch_component(label))

    def stage_components(self, *labels):
        for label in labels:
            require_success(self.fetch_component(label, "--stage"))

    def run_offline_command(self, kind, environment=None):
        return run_output_command(self, kind, OUTPUT, environment=environment)

    def uninstall_component(self, component):
        return run_rankcast(self.network.binary, "uninstall", OUTPUT, f"{PRODUCT}/{component}")

    def list_installed_labels(self):
        components = require_success(self.run_offline_command("installed")).result["components"]
        return sorted(
            "/".join(component["version"].split("@")[0].split("/")[-2:]) for component in components
        )
