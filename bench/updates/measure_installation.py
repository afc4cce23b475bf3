#!/usr/bin/env python3
"""Measures the time until a game is installed, resumed, updated or checked, on the host's disk and on two
models of a hard disk. Run it as root in `unshare --mount --net`, after `scripts/build disk_model_benchmark`.

A target is a disk and the link's Mbit/s, or 0 for loopback. `hdd` has no cache, and `hdd_cache` 1 MB of
read-ahead. A client named `launcher` is the program of examples/launcher, which uses the library.
"""
import argparse
import dataclasses
import os
import select
import shutil
import subprocess
import time
from pathlib import Path

from disk_models import Disk, HardDisk
from game_tree import create_tree, edit_tree, write_random_file
from local_network import DEFAULT_PROGRAM, LocalNetwork

STEPS = ["file", "file_resume", "file_current", "resume", "install", "current", "update", "trusted_update"]
COLUMNS = ["network", "read", "write"]


def read_loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().split(" lo:")[1].split()[0])


def list_checksums(path: Path) -> set[bytes]:
    if path.is_file():
        with path.open("rb") as file:
            return {subprocess.check_output(["cksum"], stdin=file)}
    command = "find . -type f ! -name '.rankcast-*' -print0 | xargs -0 cksum"
    return set(subprocess.check_output(command, shell=True, cwd=path).splitlines())


def sum_file_sizes(checksums: set[bytes]) -> int:
    return sum(int(line.split()[1]) for line in checksums)


def measure_command(command: list[str | Path], max_written_bytes: float = float("inf")) -> tuple[float, str]:
    """Returns the elapsed time and a timeline. It kills the process after `max_written_bytes`."""
    start_bytes, start_time = read_loopback_bytes(), time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    exit_descriptor, peak_memory_kib = os.pidfd_open(process.pid), 0
    samples: list[tuple[float, list[int]]] = []
    while not select.select([exit_descriptor], [], [], 0.02)[0]:
        counters = Path(f"/proc/{process.pid}/io").read_text().split()
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak_memory_kib = int(status.split("VmHWM:")[1].split()[0]) if "VmHWM" in status else peak_memory_kib
        samples.append((time.monotonic() - start_time,
                        [read_loopback_bytes() - start_bytes, int(counters[1]), int(counters[3])]))
        if int(counters[3]) > max_written_bytes:
            process.kill()
    elapsed_s = time.monotonic() - start_time
    os.close(exit_descriptor)
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    if process.returncode != 0 and max_written_bytes == float("inf"):
        raise subprocess.CalledProcessError(process.returncode, command)
    parts = []
    for index, total_bytes in enumerate(samples[-1][1] if samples else []):
        begin_s, end_s = (next(sample_time for sample_time, values in samples
                               if values[index] >= share * total_bytes) for share in (0.005, 0.995))
        if total_bytes > 5e6:
            size = f" ({total_bytes / 1e9:.2f} GB)" if index > 0 else ""
            parts.append(f"{COLUMNS[index]} {begin_s:.1f}-{end_s:.1f}{size}")
    parts.append(f"{usage.ru_utime + usage.ru_stime:.1f} CPU s, {peak_memory_kib >> 10} MiB")
    return elapsed_s, ", ".join(parts)


@dataclasses.dataclass
class Series:
    """The steps of one client on one disk."""
    label: str
    client: Path
    disk: Disk
    path: str
    trust_path: Path
    checksums: dict[str, set[bytes]]
    pass_s: float

    def run_fetch(self, step: str, name: str, *options: str, kills_at_90_percent: bool = False) -> None:
        output = self.disk.directory / "games/output"
        output.parent.mkdir(exist_ok=True)
        command: list[str | Path] = [self.client, "fetch", name, "--quiet", "--trust", self.trust_path,
                                     "--output", output, "--via", self.path, *options]
        if self.client.name == "launcher":
            command = [self.client, name, output, self.trust_path, self.path]
        if kills_at_90_percent:
            measure_command(command, 0.9 * sum_file_sizes(self.checksums[name]))
        self.disk.drop_caches()
        self.disk.take_counters()
        elapsed_s, timeline = measure_command(command)
        print(f"{self.label} {step}: {elapsed_s:.1f} s = {elapsed_s / self.pass_s:.2f} passes; {timeline}"
              f"{self.disk.take_counters()}", flush=True)
        if list_checksums(output) != self.checksums[name]:
            raise RuntimeError(f"{output} differs from {name}")

    def remove_output(self) -> None:
        shutil.rmtree(self.disk.directory / "games", ignore_errors=True)

    def run_steps(self, steps: list[str]) -> None:
        for first_step, resume_step, current_step, name in (("file", "file_resume", "file_current", "/plain"),
                                                            ("install", "resume", "current", "/game/1.0")):
            for step in (resume_step, first_step):
                if step in steps:
                    self.remove_output()
                    self.run_fetch(step, name, kills_at_90_percent=step == resume_step)
            if current_step in steps:
                self.run_fetch(current_step, name)
        if "update" in steps:
            self.run_fetch("update", "/game/1.1")
        if "trusted_update" in steps:  # After an update, it is the rollback.
            name = "/game/1.0" if "update" in steps else "/game/1.1"
            self.run_fetch("trusted_update", name, "--trust-unchanged")
        self.remove_output()


def publish_versions(network: LocalNetwork, size_bytes: int, steps: list[str]) -> dict[str, set[bytes]]:
    source, checksums = network.directory / "source", {}

    def publish_source(name: str, *options: str) -> None:
        checksums[name] = list_checksums(source)
        print(f"publish {name}: {network.publish_version(source, name, *options)}", flush=True)
        subprocess.run([network.program, "prefetch", name, "--router", network.router, "--quiet",
                        "--network-key=network.key"], cwd=network.directory, check=True)

    if any(step.startswith("file") for step in steps):
        write_random_file(source, size_bytes)
        publish_source("/plain")
        source.unlink()
    if not all(step.startswith("file") for step in steps):
        create_tree(source, size_bytes, network.program.read_bytes())
        publish_source("/game/1.0")
        if any(step.endswith("update") for step in steps):
            edit_tree(source)
            publish_source("/game/1.1", "--base=/game/1.0")
            print(f"{len(checksums['/game/1.1'])} files; the changed ones have "
                  f"{sum_file_sizes(checksums['/game/1.1'] - checksums['/game/1.0']) / 1e6:.0f} MB")
        shutil.rmtree(source)
    return checksums


def start_link(network: LocalNetwork, rate_mbps: str) -> str:
    address = f"127.0.0.2:{10000 + int(rate_mbps)}"
    link = network.enter_context(subprocess.Popen(
        [network.program.with_name("rankcast-testbed"), "link", f"--to={network.router}",
         f"--listen={address}", f"--downlink-mbps={rate_mbps}", f"--uplink-mbps={rate_mbps}", "--rtt-ms=20",
         "--buffer-ms=20", "--loss-rate=0.02"], stdout=subprocess.PIPE))
    network.callback(link.terminate)
    assert link.stdout
    link.stdout.readline()
    return address


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="for daemons and publishing")
    parser.add_argument("--clients", type=Path, nargs="+", help="they take turns; the default is --program")
    parser.add_argument("--directory", type=Path, default=Path("/tmp"))
    parser.add_argument("--size-bytes", type=lambda text: int(float(text)), default=10**9)
    parser.add_argument("--targets", nargs="+", default=["ssd-1000", "ssd-0", "hdd-1000", "hdd_cache-1000"])
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=["resume", "install", "update"])
    parser.add_argument("--repeat-count", type=int, default=1)
    arguments = parser.parse_args()
    size_bytes = arguments.size_bytes
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cache_option = f"--cache-size={2 * size_bytes + (1 << 28)}"
    with LocalNetwork(arguments.program, arguments.directory, cache_option) as network:
        checksums = publish_versions(network, size_bytes, arguments.steps)
        paths = {rate: start_link(network, rate) if rate != "0" else network.router
                 for rate in {target.split("-")[1] for target in arguments.targets}}
        for target in arguments.targets * arguments.repeat_count:
            disk_kind, rate_mbps = target.split("-")
            for client in arguments.clients or [arguments.program]:
                directory = network.directory / "disk"
                with Disk(directory) if disk_kind == "ssd" else HardDisk(
                        directory, DEFAULT_PROGRAM.parents[1] / "bench/bin/disk_model_benchmark",
                        2 * size_bytes + (1 << 29), 1_000_000 if disk_kind == "hdd_cache" else 0) as disk:
                    Series(f"{target} {client.name}", client, disk, paths[rate_mbps],
                           network.directory / "publisher.pub", checksums,
                           disk.measure_pass_time(size_bytes)).run_steps(arguments.steps)


if __name__ == "__main__":
    main()
