"""Shared functions for the cases of a router's data path."""

import os
import signal
import subprocess
import time
from pathlib import Path

from crowd import get_console_address, read_metrics
from harness import (
    NETWORK_KEY_ARGUMENTS,
    build_preload_environment,
    mount_tmpfs,
    require_condition,
    require_success,
    run_tool,
    wait_until,
)

GENERATION_BYTES = 1 << 18
WRITE_ERROR_SOURCE = """
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int should_fail(int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (access("write-error", F_OK) != 0 || readlink(link, path, sizeof path - 1) < 0) return 0;
  errno = EIO;
  return strstr(path, "rankcast-cache.") != NULL;
}
#define WRAP(result, name, parameters, arguments) result name parameters { \\
  return should_fail(descriptor) ? -1 : ((result (*) parameters)dlsym(RTLD_NEXT, #name)) arguments; }
WRAP(int, fallocate, (int descriptor, int mode, off_t offset, off_t size), (descriptor, mode, offset, size))
WRAP(int, fallocate64, (int descriptor, int mode, off_t offset, off_t size), (descriptor, mode, offset, size))
WRAP(ssize_t, pwrite, (int descriptor, const void* data, size_t size, off_t offset),
     (descriptor, data, size, offset))
WRAP(ssize_t, pwrite64, (int descriptor, const void* data, size_t size, off_t offset),
     (descriptor, data, size, offset))
WRAP(ssize_t, write, (int descriptor, const void* data, size_t size), (descriptor, data, size))
"""


def start_with_write_errors(router):
    """Starts `router`. Writes to its disk cache fail with EIO while the returned path exists."""
    os.environ.update(build_preload_environment(WRITE_ERROR_SOURCE))
    router.start_process()
    del os.environ["LD_PRELOAD"]
    return Path("write-error")


class PausableDisk:
    """A FUSE mount on `directory`, whose operations block between pause_io() and resume_io()."""

    def __init__(self, directory):
        for path in (directory, f"{directory}-backing"):
            Path(path).mkdir()
        self.process = subprocess.Popen(["bindfs", "-f", f"{directory}-backing", directory])
        require_condition(wait_until(Path(directory).is_mount, 5), f"bindfs did not mount {directory}")

    def pause_io(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume_io(self):
        self.process.send_signal(signal.SIGCONT)


def get_disk_status(router):
    return router.get_status()["disk_cache"]


def wait_for_disk_writes(router):
    require_condition(
        wait_until(lambda: get_disk_status(router)["pending_writes"] == 0, 20), "disk writes remain pending"
    )


def start_prefetch(network, name, router, timeout_s=10):
    arguments = [name, "--router", router, "--quiet", *NETWORK_KEY_ARGUMENTS]
    return network.start_command("prefetch", [], arguments, timeout_s=timeout_s)


def mount_memory_limit(limit_bytes):
    """Replaces the cgroup files in the case's mount namespace, and returns the path of `memory.max`."""
    mount_tmpfs("/sys/fs/cgroup", 1 << 20)
    path = Path("/sys/fs/cgroup/memory.max")
    path.write_text(str(limit_bytes))
    return path


def publish_cold_contents(network, origins, count):
    """Returns `count` names of 12 MB each."""
    names = [f"/cilverne/title{index}" for index in range(count)]
    for name in names:
        require_success(
            network.publish_file(network.create_source(12_000_000), name, origins)
        ).file_path.unlink()
    return names


def start_cold_fetches(network, names, router):
    """Starts one console for each name, and returns after their misses have reached `router`."""
    fetches = [
        network.start_fetch(name, [f"{router},source={get_console_address(index)}"], timeout_s=60)
        for index, name in enumerate(names)
    ]
    time.sleep(5)
    return fetches


def require_running(fetches):
    require_condition(all(fetch.process.poll() is None for fetch in fetches), "a background fetch has ended")


class ShapedLinks:
    """Limits the rate of the loopback datagrams from one daemon's port to another's."""

    def __init__(self):
        self.class_ids = {}
        run_tool("ip link set lo mtu 1500")
        run_tool("tc qdisc add dev lo root handle 1: htb")

    def set_rate(self, sender, receiver, mbps):
        key = (sender.port, receiver.port)
        is_new = key not in self.class_ids
        class_id = self.class_ids.setdefault(key, f"1:{len(self.class_ids) + 1}")
        verb = "add" if is_new else "change"
        run_tool(f"tc class {verb} dev lo parent 1: classid {class_id} htb rate {mbps}mbit quantum 65536")
        if is_new:
            run_tool(f"tc qdisc add dev lo parent {class_id} bfifo limit 150000")
            run_tool(
                "tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff "
                f"match ip sport {sender.port} 0xffff match ip dport {receiver.port} 0xffff flowid {class_id}"
            )


def count_sent_bytes(router):
    return read_metrics(router.address)['rankcast_udp_bytes_total{direction="sent"}']
