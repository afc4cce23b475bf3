"""Compares the CPU cost of a router with that of nginx with BBR over HTTP, on the same lossy links.

TCP does most of its work in interrupts, so each server and all its packets get one CPU, and the cost is the
time for which that CPU is not idle. The machine must be otherwise idle. The default load is an eighth
of the `release` case of router_cases.py.
"""

import argparse
import contextlib
import os
import re
import tempfile
import time
from pathlib import Path

from measure_router import (Figures, find_number, format_cell, pin_process, read_load_figures, run_command,
                            start_router)
from pattern_content import PatternContent
from peers import ORIGIN_ADDRESSES, ROUTER_ADDRESS, URL, Curl
from topology import BUILD_DIRECTORY, SERVER_ADDRESS, Topology, read_line

SERVER_CPU = sorted(os.sched_getaffinity(0))[1]
FETCH_BYTES = 20_000_000_000
THREAD_COUNT = 10
WARMUP_S = 14
DURATION_S = 6


def read_idle_seconds() -> float:
    fields = re.findall(rf"cpu{SERVER_CPU} (.*)", Path("/proc/stat").read_text())[0].split()
    return (int(fields[3]) + int(fields[4])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_load() -> float:
    start_time, initial_idle_s = time.monotonic(), read_idle_seconds()
    time.sleep(DURATION_S)
    return 1 - (read_idle_seconds() - initial_idle_s) / (time.monotonic() - start_time)


def list_link_options(arguments: argparse.Namespace) -> list[str]:
    return [f"--min-mbps={arguments.min_mbps}", f"--max-mbps={arguments.max_mbps}"]


def start_links(topology: Topology, arguments: argparse.Namespace) -> None:
    server, client = topology.server, topology.client
    read_line(server.start_process([BUILD_DIRECTORY / "bench/bin/access_links_benchmark", server.name,
                                    client.name, f"--clients={arguments.clients}",
                                    f"--threads={THREAD_COUNT}", *list_link_options(arguments),
                                    f"--port-mbps={arguments.port_mbps}"]))
    server.run_ip_commands(f"address add {SERVER_ADDRESS}/32 dev lo")
    client.run_ip_commands("address add 10.1.0.1/8 dev lo")
    for number in range(1, THREAD_COUNT + 1):
        device = f"access{number}"
        server.run_ip_commands(f"link set {device} txqueuelen 4096 up",
                               f"route add 10.{number}.0.0/16 dev {device} congctl lock bbr")
        client.run_ip_commands(f"link set {device} txqueuelen 4096 up",
                               f"rule add from 10.{number}.0.0/16 table {number}",
                               f"route add default dev {device} table {number}")
        run_command(server, ["sh", "-c",
                             f"echo {1 << SERVER_CPU:x} > /sys/class/net/{device}/queues/rx-0/rps_cpus"])
    client.run_ip_commands("route add default dev access1 src 10.1.0.1")


def measure_router(topology: Topology, content: PatternContent, arguments: argparse.Namespace) -> Figures:
    for index, address in enumerate(ORIGIN_ADDRESSES):
        content.start_origin(topology.server, address, content.directory / f"store{index}")
    router = start_router(topology.server, content, ROUTER_ADDRESS, ORIGIN_ADDRESSES, ["--threads=1"])
    content.prefetch_contents(topology.server, ROUTER_ADDRESS)
    pin_process(router, [SERVER_CPU])
    process_id_path = content.directory / "router.pid"
    process_id_path.write_text(str(router.pid))
    load = topology.client.start_process(
        [BUILD_DIRECTORY / "bench/bin/router_load_benchmark", *content.list_load_arguments(),
         f"--via={ROUTER_ADDRESS}", f"--router-pid-file={process_id_path}", f"--clients={arguments.clients}",
         f"--threads={THREAD_COUNT}", "--external-links", f"--warmup={WARMUP_S}", f"--duration={DURATION_S}",
         *list_link_options(arguments), f"--fetch-bytes={FETCH_BYTES}", "--tcp-fraction=0.03", "--connect=2"])
    time.sleep(WARMUP_S)
    cpu_load = measure_cpu_load()
    return {"gbps": read_load_figures(load)["gbps"], "cpu_load": cpu_load}


def measure_nginx(topology: Topology, content: PatternContent, arguments: argparse.Namespace) -> Figures:
    pin_process(Curl(topology, content, content.directory, "bbr").start_nginx(), [SERVER_CPU])
    # The clients read at scattered positions, as the router's do.
    part_bytes = content.path.stat().st_size // arguments.clients // 2
    clients = [topology.client.start_process(
        ["curl", "-fsS", "--noproxy", "*", "--output", os.devnull, "--range", f"{index * part_bytes}-", URL,
         "--interface", f"10.{index % THREAD_COUNT + 1}.0.{index // THREAD_COUNT + 1}"])
        for index in range(arguments.clients)]

    def count_received_bytes() -> float:
        return sum(find_number(r"wchar: (\d+)", Path(f"/proc/{client.pid}/io").read_text())
                   for client in clients)

    time.sleep(WARMUP_S)
    start_time, initial_bytes = time.monotonic(), count_received_bytes()
    cpu_load = measure_cpu_load()
    elapsed_s, size_bytes = time.monotonic() - start_time, count_received_bytes() - initial_bytes
    if any(client.poll() is not None for client in clients):
        raise RuntimeError(f"curl has failed, or has reached the end of {URL}")
    return {"gbps": 8 * size_bytes / elapsed_s / 1e9, "cpu_load": cpu_load}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=412)
    parser.add_argument("--min-mbps", type=float, default=25)
    parser.add_argument("--max-mbps", type=float, default=1000)
    parser.add_argument("--port-mbps", type=float, default=5500)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--size-bytes", type=int, default=2_000_000_000)
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="receives every process's stderr")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {SERVER_CPU})
    servers = {"rankcast": measure_router, "nginx": measure_nginx}
    results: dict[str, list[Figures]] = {name: [] for name in servers}
    with tempfile.TemporaryDirectory(prefix="rankcast-bench-") as directory:
        content = PatternContent(Path(directory) / "content", arguments.size_bytes, arguments.log)
        for name in list(servers) * arguments.repeats:
            with contextlib.ExitStack() as cleanup:
                topology = Topology(cleanup, arguments.log)
                start_links(topology, arguments)
                figures = servers[name](topology, content, arguments)
            results[name].append(figures | {"gbps_per_cpu": figures["gbps"] / figures["cpu_load"]})
    for name, runs in results.items():
        print(name, *(f"{column}: {format_cell(runs, column)}" for column in runs[0]), sep="; ")


if __name__ == "__main__":
    main()
