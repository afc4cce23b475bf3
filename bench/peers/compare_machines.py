#!/usr/bin/env python3
"""Compares rankcast with nginx and aria2c on separate machines. docs/rehearsal.md has the procedure.

Each machine runs `serve` or `fetch` once per round, and prints one line of JSON for `summarize`."""

import argparse
import concurrent.futures
import contextlib
import filecmp
import json
import math
import os
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from cases import Record, wait_for_exit
from peers import CONTENT_NAME, RANKCAST, Content, start_nginx
from topology import Command, Host, Process, kill_process_group, read_line

CONTENT_FILE_NAME = "patch.bin"


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(unix_time_s - time.time(), 0))


def read_counters(interface: str) -> dict[str, float]:
    """`process_cpu_s` covers only the child processes that have ended."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {"sent_bytes": int(Path(f"/sys/class/net/{interface}/statistics/tx_bytes").read_text()),
            "machine_cpu_s": (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK"),
            "process_cpu_s": os.times().children_user + os.times().children_system}


def start_server(arguments: argparse.Namespace, host: Host, directory: Path) -> Process:
    if not arguments.rankcast:
        algorithm = Path("/proc/sys/net/ipv4/tcp_congestion_control").read_text().strip()
        if algorithm != "bbr":
            raise SystemExit(f"error: net.ipv4.tcp_congestion_control is {algorithm}, expected bbr")
        return start_nginx(host, directory, arguments.content.resolve(), arguments.listen)
    router = host.start_process(
        [arguments.rankcast, "router", "--listen", arguments.listen, "--threads=1",
         f"--trust={arguments.content}/publisher.pub", f"--network-key={arguments.content}/network.key",
         *(f"--peer={address}" for address in arguments.origins)])
    read_line(router)
    return router


def run_server(arguments: argparse.Namespace, host: Host, directory: Path) -> Record:
    server = start_server(arguments, host, directory)
    initial_counters = read_counters(arguments.interface)
    if arguments.outage:
        sleep_until(arguments.start_time + arguments.outage[0])
        kill_process_group(server)
        sleep_until(arguments.start_time + arguments.outage[1])
        server = start_server(arguments, host, directory)
    sleep_until(arguments.start_time + arguments.duration)
    if server.poll() is not None:
        raise SystemExit(f"error: the server has exited with code {server.returncode}")
    kill_process_group(server)
    return {key: value - initial_counters[key] for key, value in read_counters(arguments.interface).items()}


def make_client_command(arguments: argparse.Namespace, index: int, output_path: Path) -> Command:
    """The clients list the servers in rotating order."""
    offset = index % len(arguments.servers)
    servers = arguments.servers[offset:] + arguments.servers[:offset]
    if arguments.rankcast:
        return [arguments.rankcast, "fetch", CONTENT_NAME, "--quiet", "--output", output_path,
                f"--trust={arguments.content}/publisher.pub", f"--via={','.join(servers)}"]
    return ["aria2c", "--no-conf", "--quiet", "--all-proxy=", "--disable-ipv6", "--file-allocation=none",
            f"--split={arguments.connections}", "--min-split-size=1M", "--max-tries=0", "--timeout=5",
            "--connect-timeout=5", "--retry-wait=1", f"--dir={output_path.parent}",
            f"--out={output_path.name}", *(f"http://{server}/{CONTENT_FILE_NAME}" for server in servers)]


def run_clients(arguments: argparse.Namespace, host: Host, directory: Path) -> Record:
    def run_client(index: int) -> Record:
        arrival_s = random.Random(f"{arguments.seed} {index}").uniform(0, arguments.arrival_duration)
        sleep_until(arguments.start_time + arrival_s)
        start_time = time.time()
        process = host.start_process(make_client_command(arguments, index, directory / str(index)))
        exit_code = wait_for_exit(process, max(arguments.start_time + arguments.duration - start_time, 0))
        return {"time_s": time.time() - start_time, "exit_code": exit_code}

    with concurrent.futures.ThreadPoolExecutor(arguments.count) as executor:
        fetches = list(executor.map(run_client, range(arguments.count)))
    for index, fetch in enumerate(fetches):
        fetch["is_correct"] = fetch["exit_code"] == 0 and filecmp.cmp(
            arguments.content / CONTENT_FILE_NAME, directory / str(index), shallow=False)
    return {"bottleneck": arguments.bottleneck, "fetches": fetches,
            "size_bytes": (arguments.content / CONTENT_FILE_NAME).stat().st_size}


def compute_jain_index(times_s: list[float]) -> float:
    rates = [1 / time_s for time_s in times_s]
    return sum(rates) ** 2 / len(rates) / sum(rate ** 2 for rate in rates) if any(rates) else math.nan


def format_round(label: str, records: list[Record]) -> str:
    times_s = defaultdict(list)  # By bottleneck.
    delivered_bytes = 0
    for record in sorted(records, key=lambda record: record.get("bottleneck", "")):
        for fetch in record.get("fetches", []):
            times_s[record["bottleneck"]].append(fetch["time_s"] if fetch["is_correct"] else math.inf)
            delivered_bytes += record["size_bytes"] * fetch["is_correct"]
    sent_bytes, process_cpu_s, machine_cpu_s = (sum(record.get(key, 0) for record in records)
                                                for key in ("sent_bytes", "process_cpu_s", "machine_cpu_s"))
    cells = [label, sum(map(len, times_s.values())), sum(times.count(math.inf) for times in times_s.values()),
             ", ".join(times_s), ", ".join(f"{statistics.median(times):.1f}" for times in times_s.values()),
             ", ".join(f"{max(times):.1f}" for times in times_s.values()),
             ", ".join(f"{compute_jain_index(times):.3f}" for times in times_s.values()),
             f"{sent_bytes / (delivered_bytes or math.nan):.3f}", f"{process_cpu_s:.1f}",
             f"{machine_cpu_s:.1f}"]
    return f"| {' | '.join(map(str, cells))} |"


def print_summary(paths: list[Path]) -> None:
    rounds = defaultdict(list)
    for path in paths:
        for record in map(json.loads, path.read_text().splitlines()):
            rounds[record["label"]].append(record)
    print("| Round | Fetches | Failed | Bottlenecks | Median, s | Slowest, s | Jain index "
          "| Bytes sent per byte | Server process CPU s | Server machine CPU s |\n" + "|---" * 10 + "|")
    for label, records in rounds.items():
        print(format_round(label, records))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="create the content, its keys and two stores; needs root")
    prepare.add_argument("content", type=Path, help="a new directory")
    prepare.add_argument("--size-bytes", type=int, default=10_000_000)
    prepare.add_argument("--rankcast", type=Path, default=RANKCAST, help="the oldest program to be compared")

    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--label", required=True, help="the name of the round")
    common.add_argument("--content", type=Path, required=True, help="a copy of the directory of `prepare`")
    common.add_argument("--rankcast", type=Path, help="the program to run; default: nginx and aria2c")
    common.add_argument("--start-time", type=float, required=True, metavar="UNIX_SECONDS")
    common.add_argument("--duration", type=float, default=90, help="seconds until unfinished fetches fail")
    common.add_argument("--log", type=Path, default=Path(os.devnull), help="receives every process's stderr")

    serve = commands.add_parser("serve", parents=[common], help="run a cold router or nginx")
    serve.set_defaults(run_round=run_server)
    serve.add_argument("--listen", required=True, metavar="HOST:PORT")
    serve.add_argument("--origins", nargs="+", default=[], metavar="HOST:PORT")
    serve.add_argument("--interface", required=True, help="the network interface whose bytes are counted")
    serve.add_argument("--outage", nargs=2, type=float, metavar=("KILL_S", "RESTART_S"))

    fetch = commands.add_parser("fetch", parents=[common], help="run clients, and compare their outputs")
    fetch.set_defaults(run_round=run_clients)
    fetch.add_argument("--servers", nargs="+", required=True, metavar="HOST:PORT")
    fetch.add_argument("--bottleneck", required=True, help="the name of the link that these clients share")
    fetch.add_argument("--count", type=int, default=50)
    fetch.add_argument("--connections", type=int, default=4, help="of each aria2c, at most one per server")
    fetch.add_argument("--arrival-duration", type=float, default=2, metavar="SECONDS")
    fetch.add_argument("--seed", default="1", help="of the arrival times")

    commands.add_parser("summarize").add_argument("records", nargs="+", type=Path)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "prepare":
        Content(arguments.content, arguments.size_bytes, Path(os.devnull), arguments.rankcast)
    elif arguments.command == "summarize":
        print_summary(arguments.records)
    else:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            record = arguments.run_round(arguments, Host(cleanup, arguments.log), Path(directory))
        print(json.dumps({"label": arguments.label, **record}))


if __name__ == "__main__":
    main()
