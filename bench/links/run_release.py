#!/usr/bin/env python3
"""Runs the release in shards, and merges their reports. docs/release-run.md describes it."""

import argparse
import contextlib
import json
import lzma
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import write_release

BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "build/bin"
FIRST_PORT = 7000

# The emulator and its consoles need this part of a machine, and the routers and the network the rest.
EMULATOR_CORE_SHARE = 5 / 8

# `measure` runs the start of this release, whose ports carry 4 Gbit/s.
MEASURED_SIZE = write_release.Size(zone_count=1, console_factor=0.4, time_factor=0.01, routers_per_region=1)
MEASURED_DURATION_S = 8

LOCAL_SETUP_S = 20
LOCAL_SETUP_S_PER_GB = 15
MAX_UDP_MTU_BYTES = 60_000

# Of each node's log, this much of the start and of the end is kept.
LOG_PART_BYTES = 100_000

# Compresses the report of 75 minutes within the usual time between SIGTERM and SIGKILL.
XZ_PRESET = 1

# The further digits of a report's times are a third of its compressed size.
REPORT_DECIMAL_COUNT = 4


def read_log_ends(path: Path) -> bytes:
    text = path.read_bytes()
    if len(text) <= 2 * LOG_PART_BYTES:
        return text
    notice = b"\n[%d bytes omitted]\n" % (len(text) - 2 * LOG_PART_BYTES)
    return text[:LOG_PART_BYTES] + notice + text[-LOG_PART_BYTES:]


def compress_report(path: Path) -> bytes:
    report = json.loads(path.read_bytes(), parse_float=lambda text: round(float(text), REPORT_DECIMAL_COUNT))
    return lzma.compress(json.dumps(report, separators=(",", ":")).encode(), preset=XZ_PRESET)


def list_thread_options(arguments: argparse.Namespace) -> list[str]:
    thread_count = arguments.threads or max(round(EMULATOR_CORE_SHARE * len(os.sched_getaffinity(0))), 1)
    return ["--threads", str(thread_count), *([] if arguments.no_realtime else ["--realtime"])]


def run_shard(arguments: argparse.Namespace) -> int:
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    report_path = arguments.output_directory / f"shard-{arguments.shard_index}.json"
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as name:
        directory = Path(name)
        (directory / "release.toml").write_text(write_release.format_scenario(arguments))
        (directory / "hosts").write_text("".join(f"{host}:{arguments.port}\n" for host in arguments.hosts))
        command = [
            arguments.bin_directory / "rankcast-testbed", "run", directory / "release.toml",
            "--hosts", directory / "hosts", "--shard-index", arguments.shard_index,
            "--start-time", arguments.start_time, "--keys", arguments.keys,
            "--tunnel-mtu", arguments.mtu, "--work-directory", directory / "run", "--report", report_path,
            "--reserve-caches", *list_thread_options(arguments)]
        with report_path.with_suffix(".log").open("w") as log:
            testbed = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
            signal.signal(signal.SIGTERM, lambda *_: testbed.terminate())
            exit_code = testbed.wait()
        node_logs = b"".join(b"== %s\n%s" % (path.name.encode(), read_log_ends(path))
                             for path in sorted(directory.glob("run/logs/*")))
        report_path.with_suffix(".nodes.xz").write_bytes(lzma.compress(node_logs, preset=XZ_PRESET))
    if not report_path.exists():
        print(f"error: the shard exited {exit_code} without a report; see {report_path.with_suffix('.log')}",
              file=sys.stderr)
        return exit_code or 1
    report_path.with_suffix(".json.xz").write_bytes(compress_report(report_path))
    report_path.unlink()
    return 0


def merge_shards(arguments: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory() as name:
        paths = []
        for index, path in enumerate(sorted(arguments.output_directory.rglob("shard-*.json.xz"))):
            paths.append(Path(name, f"{index}-{path.stem}"))
            paths[-1].write_bytes(lzma.decompress(path.read_bytes()))
        if not paths:
            sys.exit(f"error: {arguments.output_directory} contains no shard-N.json.xz")
        return subprocess.run([arguments.bin_directory / "rankcast-testbed", "merge", *paths,
                               "--allow-missing",
                               "--report", arguments.output_directory / "report.json",
                               "--html", arguments.output_directory / "report.html"]).returncode


def measure_machine(arguments: argparse.Namespace) -> int:
    """Prints the Gbit that consoles receive per CPU second. The time that the host withholds counts too."""
    scenario = write_release.Release(MEASURED_SIZE).format_release(1, [], MEASURED_DURATION_S)
    with tempfile.TemporaryDirectory() as name:
        scenario_path, report_path = Path(name, "release.toml"), Path(name, "report.json")
        scenario_path.write_text(scenario)
        subprocess.run([arguments.bin_directory / "rankcast-testbed", "run", scenario_path,
                        "--report", report_path, "--reserve-caches", *list_thread_options(arguments)],
                       stdout=subprocess.DEVNULL, check=False)
        if not report_path.exists():
            sys.exit("error: rankcast-testbed wrote no report")
        report = json.loads(report_path.read_text())
    received_bytes = sum(link["bytes_received"] for link in report["client_link_classes"].values())
    busy_s = sum(sum(times[:-1]) for times in report["emulators"][0]["cpu_times"])  # The last state is idle.
    print(f"{8e-9 * received_bytes / busy_s:.3f}")
    return 0


def terminate_processes(process_ids: list[int]) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGTERM)


def run_local_shards(arguments: argparse.Namespace) -> int:
    """Each shard is a child process with its own cores and loopback address."""
    if any(arguments.output_directory.rglob("shard-*.json.xz")):
        sys.exit(f"error: {arguments.output_directory} contains the reports of another run")
    cores = sorted(os.sched_getaffinity(0))
    core_count = max(len(cores) // arguments.shard_count, 1)
    patch_gb = write_release.make_release(arguments).patch_bytes / 1e9
    with tempfile.TemporaryDirectory() as name:
        arguments.keys = Path(name, "keys")
        subprocess.run([arguments.bin_directory / "rankcast", "keygen", arguments.keys], check=True,
                       stdout=subprocess.DEVNULL)
        arguments.hosts = [f"127.2.0.{1 + index}" for index in range(arguments.shard_count)]
        arguments.start_time = round(time.time() + LOCAL_SETUP_S + LOCAL_SETUP_S_PER_GB * patch_gb)
        process_ids: list[int] = []
        for arguments.shard_index in range(arguments.shard_count):
            if process_id := os.fork():
                process_ids.append(process_id)
                continue
            first_index = arguments.shard_index * core_count % len(cores)
            os.sched_setaffinity(0, cores[first_index:first_index + core_count])
            os._exit(run_shard(arguments))
        signal.signal(signal.SIGTERM, lambda *_: terminate_processes(process_ids))
        if any([os.waitpid(process_id, 0)[1] for process_id in process_ids]):
            return 1
    return merge_shards(arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    shard = commands.add_parser("shard", help="run this machine's shard")
    local = commands.add_parser("local", help="run all shards on this machine, and merge them")
    merge = commands.add_parser("merge", help="merge the shards' reports, which can be in subdirectories")
    measure = commands.add_parser("measure", help="print this machine's Gbit/s per core")
    for command, function in ((shard, run_shard), (local, run_local_shards), (merge, merge_shards),
                              (measure, measure_machine)):
        command.set_defaults(function=function)
        command.add_argument("--bin-directory", type=Path, default=BIN_DIRECTORY,
                             help="has rankcast and rankcast-testbed; default: build/bin")
    for command in (shard, local, merge):
        command.add_argument("--output-directory", type=Path, required=True, help="has the reports and logs")
    for command in (shard, local, measure):
        command.add_argument("--threads", type=int,
                             help="of the emulator, equal on all machines; default: 5/8 of the cores")
        command.add_argument("--no-realtime", action="store_true", help="omit SCHED_FIFO, which needs root")
    for command in (shard, local):
        write_release.add_scenario_arguments(command)
        command.add_argument("--port", type=int, default=FIRST_PORT, help="the first UDP port of each shard")
        command.add_argument("--work-directory", type=Path, help="needs room for the patch; default: $TMPDIR")
        command.add_argument("--mtu", type=int, required=command is shard, default=MAX_UDP_MTU_BYTES,
                             help="of the network between the machines")
    shard.add_argument("--hosts", nargs="+", required=True, metavar="HOST", help="all machines, in one order")
    shard.add_argument("--shard-index", type=int, required=True, help="this machine's index in --hosts")
    shard.add_argument("--start-time", type=int, required=True, metavar="UNIX_SECONDS", help="time 0")
    shard.add_argument("--keys", type=Path, required=True, help="a copy of one result of `rankcast keygen`")
    local.add_argument("--shard-count", type=int, choices=range(2, 251), required=True, metavar="N")
    arguments = parser.parse_args()
    sys.exit(arguments.function(arguments))


if __name__ == "__main__":
    main()
