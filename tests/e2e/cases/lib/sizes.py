"""Shared code of the cases on large trees, chains and catalogs."""

import json
import os
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from client_library import compile_program
from harness import NETWORK_KEY_ARGUMENTS, PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, mount_tmpfs, require_success
from origin_support import start_mesh
from trees import create_tree

IS_CONTROL = os.environ.get("CONTROL") == "1"


@dataclass
class Measurement:
    """One finished command. It has the interface that harness.require_success() needs."""

    kind: str
    exit_code: int
    elapsed_s: float
    cpu_s: float
    peak_rss_mib: float
    result: dict
    stderr: str

    def format_outcome(self):
        message = " ".join(self.stderr.replace(f"{os.getcwd()}/", "").split())[:400]
        return (
            f"exit {self.exit_code} after {self.elapsed_s:.1f} s, {self.cpu_s:.1f} s of CPU time, "
            f"{self.peak_rss_mib:.0f} MiB"
            + (f" ({message})" if message else "")
        )


def measure_command(network, *arguments, kill_after_s=None, prefix=()):
    """Runs `rankcast ARGUMENTS --json` with the default --timeout, unless `arguments` has one."""
    with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
        start_time = time.monotonic()
        process = subprocess.Popen(
            [*prefix, network.binary, *map(str, arguments), "--json"], stdout=stdout, stderr=stderr
        )
        timer = threading.Timer(kill_after_s or 1e6, os.kill, (process.pid, 9))
        timer.start()
        _, status, usage = os.wait4(process.pid, 0)
        timer.cancel()
        process.returncode = os.waitstatus_to_exitcode(status)
        stdout.seek(0)
        stderr.seek(0)
        return Measurement(
            str(arguments[0]),
            process.returncode,
            time.monotonic() - start_time,
            usage.ru_utime + usage.ru_stime,
            usage.ru_maxrss / 1024,
            json.loads(stdout.read() or "{}"),
            stderr.read(),
        )


def measure_studio_command(network, origins, *arguments, **options):
    return measure_command(
        network, *arguments, *PUBLISHER_ARGUMENTS, *(f"--origin={origin}" for origin in origins), **options
    )


def measure_publish(network, origins, source, name, *arguments, component="game", **options):
    statement = (
        ["--product=starfall", f"--component={component}"] if component and Path(source).is_dir() else []
    )
    return measure_studio_command(
        network, origins, "publish", source, name, "--quiet", *statement, *arguments, **options
    )


def measure_fetch(network, path, name, output, *arguments, **options):
    return measure_command(
        network,
        "fetch",
        name,
        "--quiet",
        f"--via={path}",
        *TRUST_ARGUMENTS,
        f"--output={output}",
        *arguments,
        **options,
    )


def measure_mirror(network, origins, directory, *arguments, **options):
    return measure_command(
        network,
        "mirror",
        directory,
        *TRUST_ARGUMENTS,
        *NETWORK_KEY_ARGUMENTS,
        *(f"--origin={origin}" for origin in origins),
        *arguments,
        **options,
    )


def start_origins_in_memory(network, origin_count, size_bytes=1 << 30, settings=None):
    """Starts a full mesh of origins with their stores on tmpfs, so that thousands of changes take seconds."""
    origins = network.add_origins(origin_count, settings)
    for origin in origins:
        mount_tmpfs(origin.directory, size_bytes)
    start_mesh(origins)
    return origins


def create_memory_directory(name, size_bytes):
    Path(name).mkdir()
    subprocess.run(
        ["mount", "--no-mtab", "-t", "tmpfs", "-o", f"size={size_bytes},nr_inodes=0", "tmpfs", name],
        check=True,
    )
    return Path(name)


def get_peak_rss_mib(daemon):
    status = Path(f"/proc/{daemon.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


def get_cpu_time_s(daemon):
    fields = Path(f"/proc/{daemon.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


BULK_PUBLISHER_SOURCE = r"""
#include <atomic>
#include <fstream>
#include <iostream>
#include <rankcast/publish.hpp>
#include <thread>

// Arguments: prefix, name count, "distinct", "equal" or a channel's target, and the origins.
int main(int argument_count, char** arguments) {
  rankcast::studio::Options options;
  options.origins.assign(arguments + 4, arguments + argument_count);
  options.private_key_path = "keys/publisher.key";
  options.network_key_path = "keys/network.key";
  const rankcast::studio::Publisher publisher(options);
  const std::string prefix = arguments[1], mode = arguments[3];
  std::atomic<int> next_index = 0;
  std::vector<std::thread> threads;
  for (int thread_index = 0; thread_index < 32; ++thread_index) {
    threads.emplace_back([&, path = "/dev/shm/source" + std::to_string(thread_index)] {
      for (int index; (index = next_index++) < std::stoi(arguments[2]);) {
        const std::string name = prefix + std::to_string(index);
        if (mode[0] == '/') {
          publisher.set_channel(name, mode);
        } else {
          std::ofstream(path) << (mode == "distinct" ? name : mode);
          publisher.publish_version({path, name});
        }
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
}
"""


def publish_names(origins, name_prefix, name_count, mode="distinct"):
    """Publishes small files with the library. `mode` is "distinct", "equal" or a channel's target."""
    if not Path("bulk_publisher").exists():
        compile_program("bulk_publisher", BULK_PUBLISHER_SOURCE, "c++", "rankcast-publish")
    subprocess.run(["./bulk_publisher", name_prefix, str(name_count), mode, *map(str, origins)], check=True)


def publish_chain(network, origins, source, version_count):
    """Publishes versions that each add a file and reuse all earlier contents. Returns the last name."""
    for version in range(version_count):
        # A size just below two generations leaves too little waste for a repack.
        create_tree(source, {f"level{version}": network.rng.randbytes(520_000)})
        require_success(
            measure_publish(
                network,
                origins,
                source,
                f"/game/{version}",
                "--compression-level=1",
                *([f"--base=/game/{version - 1}"] if version else []),
            )
        )
    return f"/game/{version_count - 1}"
