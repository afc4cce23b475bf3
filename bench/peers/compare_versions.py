#!/usr/bin/env python3
"""Times the whole job with several versions of rankcast, alternately.

Each run starts two origins and two cold routers, publishes new random bytes, fetches them over two paths and
compares every output with the source. All versions use the links of this build's rankcast-testbed."""

import argparse
import contextlib
import dataclasses
import filecmp
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from cases import wait_for_exit
from peers import CONTENT_NAME, write_random_file
from topology import BUILD_DIRECTORY, Command, Host, Process, kill_process_group, read_line

TIMEOUT_S = 600


@dataclasses.dataclass(frozen=True)
class Job:
    size_bytes: int
    console_count: int = 1
    link_options: tuple[str, ...] = ()  # All consoles share these links.


def make_link_options(rate_factor: int) -> tuple[str, str]:
    return (f"--downlink-mbps {100 * rate_factor} --rtt-ms 20 --loss-rate 0.02",
            f"--downlink-mbps {30 * rate_factor} --rtt-ms 60 --loss-rate 0.06")


JOBS = {"loopback": Job(2_000_000_000),
        "lossy": Job(300_000_000, link_options=make_link_options(1)),
        "contended": Job(25_000_000, console_count=50, link_options=make_link_options(3))}


def read_address(server: Process) -> str:
    return read_line(server).split()[-1]


def get_children_cpu_s() -> float:
    """Covers only the child processes that have ended."""
    return os.times().children_user + os.times().children_system


def time_commands(host: Host, commands: list[Command]) -> float:
    start_time = time.monotonic()
    for process in [host.start_process(command) for command in commands]:
        if (exit_code := wait_for_exit(process, TIMEOUT_S)) != 0:
            raise RuntimeError(f"{process.args!r} has the exit code {exit_code}, expected 0")
    return time.monotonic() - start_time


def measure_job(job: Job, program: Path, host: Host, directory: Path) -> dict[str, float]:
    source_path = directory / "source"
    write_random_file(source_path, job.size_bytes)
    time_commands(host, [[program, "keygen", directory]])
    trust_option, key_option = f"--trust={directory}/publisher.pub", f"--network-key={directory}/network.key"
    node_options = ["--listen=127.0.0.1:0", trust_option, key_option]
    has_origin_count = "--origin-count" in subprocess.check_output([program, "origin", "--help"], text=True)
    origin_addresses = []
    for index in range(2):
        origin_addresses.append(read_address(host.start_process(
            [program, "origin", *node_options, f"--store={directory}/store{index}",
             *(["--origin-count=2"] if has_origin_count else [])])))
        node_options.append(f"--peer={origin_addresses[-1]}")
    routers = [host.start_process([program, "router", *node_options, "--threads=1", "--cache-size=512MiB"])
               for _ in range(2)]
    addresses = [read_address(router) for router in routers]
    for index, options in enumerate(job.link_options):
        addresses[index] = read_address(host.start_process(
            [BUILD_DIRECTORY / "bin/rankcast-testbed", "link", "--to", addresses[index], *options.split()]))

    publish_s = time_commands(host, [[program, "publish", source_path, CONTENT_NAME, key_option,
                                      f"--key={directory}/publisher.key",
                                      *(f"--origin={address}" for address in origin_addresses)]])
    output_paths = [directory / f"output{index}" for index in range(job.console_count)]
    initial_cpu_s = get_children_cpu_s()
    fetch_s = time_commands(host, [[program, "fetch", CONTENT_NAME, trust_option, "--quiet", "--output", path,
                                    *(f"--via={address}" for address in addresses)] for path in output_paths])
    console_cpu_s = get_children_cpu_s() - initial_cpu_s
    for router in routers:
        kill_process_group(router)
    for path in output_paths:
        if not filecmp.cmp(source_path, path, shallow=False):
            raise RuntimeError(f"{path.name} of {program} differs from its source")
    return {"publish_s": publish_s, "slowest_fetch_s": fetch_s, "console_cpu_s": console_cpu_s,
            "router_cpu_s": get_children_cpu_s() - initial_cpu_s - console_cpu_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, metavar="RANKCAST")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS),
                        help="`loopback` needs 8 GB in TMPDIR")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="receives every process's stderr")
    arguments = parser.parse_args()

    results = defaultdict(list)
    for name, _, program in itertools.product(arguments.jobs, range(arguments.repeats), arguments.programs):
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            figures = measure_job(JOBS[name], program, Host(cleanup, arguments.log), Path(directory))
        print(name, program, json.dumps(figures), file=sys.stderr)
        results[name, program].append(figures)
    print(f"| Job | Program | {' | '.join(figures)} |\n" + "|---" * (len(figures) + 2) + "|")
    for (name, program), runs in results.items():
        cells = [f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"
                 for values in zip(*(run.values() for run in runs))]
        print(f"| {name} | {program} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
