"""Measures Gbit of content per CPU second of a router, of nginx and of the roofline program on loopback.

The router gets the first CPUs of this process's affinity, and the load generator and the origins the others.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from pattern_content import PatternContent
from peers import ORIGIN_ADDRESSES, Content
from router_cases import HANDSHAKE_STORM, ROUTER_CASES, RouterCase
from topology import BUILD_DIRECTORY, Command, Namespace, Process, read_line

ROUTER_ADDRESS = "127.0.0.1:6363"
NGINX_URLS = {"nginx-https": "https://127.0.0.1:8443", "nginx-http": "http://127.0.0.1:8080"}
NGINX_CLIENT_COUNT = 10

Figures = dict[str, float]

ROOFLINE_SENDER_COUNTS = {"roofline-1": 1, "roofline-8": 8}
CASE_NAMES = ["roofline", *ROOFLINE_SENDER_COUNTS, *NGINX_URLS, *ROUTER_CASES]
COLUMNS = ["offered_gbps", "gbps", "gbps_per_core", "router_cores", "wire_bytes_per_byte", "p1_fair_share",
           "waiting_clients", "unserved_clients", "silent_faces", "p95_queue_ms", "worst_second_gbps",
           "pauses_over_5_ms", "pauses_over_10_ms", "pauses_over_50_ms", "generator_cores",
           "slices_per_message", "p99_connect_s", "storm_p99_connect_s", "units_per_cpu_s",
           "p50_resolve_s", "p99_resolve_s", "unresolved_clients",
           "late_uplink_fraction", "peak_rss_mib", "upstream_generations", "disk_read_gb"]


def find_number(pattern: str, text: str) -> float:
    return float(re.findall(pattern, text)[0])


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_command(namespace: Namespace, command: Command) -> str:
    process = namespace.start_process(command)
    output = process.communicate(timeout=300)[0]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return output


def pin_process(process: Process, cpus: list[int]) -> None:
    for task in Path(f"/proc/{process.pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


def start_router(namespace: Namespace, content: Content, address: str, peer_addresses: list[str],
                 options: list[str]) -> Process:
    router = namespace.start_process(
        [content.binary_path, "router", "--listen", address, "--admin", address, content.trust_option,
         content.network_key_option, *(f"--peer={peer}" for peer in peer_addresses), *options])
    read_line(router)
    return router


def read_pause_counts(namespace: Namespace) -> Figures:
    metrics = run_command(namespace, ["curl", "-fsS", "--noproxy", "*", f"http://{ROUTER_ADDRESS}/metrics"])
    return {f"pauses_over_{threshold_ms}_ms": float(count) for threshold_ms, count
            in re.findall(r'^rankcast_worker_pauses_total{over_ms="(\d+)"} (\S+)', metrics, re.MULTILINE)}


def subtract_figures(figures: Figures, initial_figures: Figures) -> Figures:
    return {name: value - initial_figures[name] for name, value in figures.items()}


def read_load_figures(load: Process, expects_data: bool = True) -> Figures:
    line = read_line(load)
    print(line, end="", file=sys.stderr)
    figures = {key: value for key, value in json.loads(line).items() if isinstance(value, int | float)}
    if figures["wrong_slices"] or (expects_data and figures["gbps"] == 0):
        raise RuntimeError(f"the consoles have received wrong data or none: {figures}")
    return figures


def measure_router(namespace: Namespace, content: PatternContent, case: RouterCase, cache_directory: str,
                   arguments: argparse.Namespace) -> Figures:
    cpus = sorted(os.sched_getaffinity(0))
    router_cpus, other_cpus = cpus[:arguments.workers], cpus[arguments.workers:]
    for index, address in enumerate(ORIGIN_ADDRESSES):
        content.start_origin(namespace, address, content.directory / f"store{index}")
    cache_bytes = int(case.cache_ratio * content.size_bytes)
    disk_options = [f"--disk-cache={cache_directory}", f"--disk-cache-size={2 * content.size_bytes}"]
    process_id_path = content.directory / "router.pid"

    def start_measured_router() -> Process:
        process = start_router(namespace, content, ROUTER_ADDRESS, ORIGIN_ADDRESSES, [
            f"--threads={arguments.workers}", f"--cache-size={cache_bytes}",
            *(disk_options if case.has_disk_cache else []), *arguments.router_options.split()])
        process_id_path.write_text(str(process.pid))
        return process

    router = start_measured_router()
    if case.is_warm:
        content.prefetch_contents(namespace, ROUTER_ADDRESS)
    pin_process(router, router_cpus)

    def start_load(options: str) -> Process:
        return namespace.start_process(
            ["taskset", "--cpu-list", ",".join(map(str, other_cpus)), arguments.load_generator,
             *content.list_load_arguments(), f"--via={ROUTER_ADDRESS}",
             f"--router-pid-file={process_id_path}", f"--threads={len(other_cpus)}", *options.split()])

    role_option = f"--as-routers={content.directory}/network.key" if case.has_child_routers else ""
    load = start_load(f"{case.get_load_options(arguments.workers)} {role_option} {arguments.load_options}")
    figures: Figures = {}
    time.sleep(max(case.warmup_s - case.restart_lead_s, 0))
    if case.restart_lead_s:
        router.kill()
        router.wait()
        router = start_measured_router()
        pin_process(router, router_cpus)
        time.sleep(case.restart_lead_s)
    initial_pause_counts = read_pause_counts(namespace)
    if case.has_handshake_storm:
        storm = read_load_figures(start_load(HANDSHAKE_STORM.get_load_options(arguments.workers)),
                                  expects_data=False)
        figures["storm_p99_connect_s"] = storm.get("p99_connect_s", float("inf"))
    figures |= read_load_figures(load, expects_data=case.load_options != HANDSHAKE_STORM.load_options)
    figures |= subtract_figures(read_pause_counts(namespace), initial_pause_counts)
    status = json.loads(run_command(namespace, [content.binary_path, "status", ROUTER_ADDRESS, "--json"]))
    process_text = "".join(Path(f"/proc/{router.pid}/{name}").read_text() for name in ("status", "io"))
    return figures | {"peak_rss_mib": find_number(r"VmHWM:\s*(\d+)", process_text) / 1024,
                      "disk_read_gb": find_number(r"read_bytes: (\d+)", process_text) / 1e9,
                      "upstream_generations": status["upstream"]["generations_verified"]}


def measure_nginx(namespace: Namespace, content: Content, url: str) -> Figures:
    directory = content.directory
    run_command(namespace, ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=bench",
                            "-addext", "subjectAltName=IP:127.0.0.1",
                            "-keyout", directory / "tls.key", "-out", directory / "tls.crt"])
    temporary_paths = "".join(f"{module}_temp_path {directory}/{module};"
                              for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {directory}/nginx.pid; events {{}}
        http {{
          access_log off; sendfile on; tcp_nopush on; {temporary_paths}
          ssl_certificate {directory}/tls.crt; ssl_certificate_key {directory}/tls.key;
          ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
          server {{ listen 127.0.0.1:8080; listen 127.0.0.1:8443 ssl; root {directory}; }}
        }}""")
    server = namespace.start_process(["nginx", "-e", "stderr", "-c", directory / "nginx.conf"])
    curl: Command = ["curl", "-fsS", "--noproxy", "*", "--cacert", directory / "tls.crt"]
    download: Command = ["--output", os.devnull, f"{url}/{content.path.name}"]
    run_command(namespace, [*curl, "--retry", "5", "--retry-connrefused", "--head", *download])

    # Each client reads its own part twice, as scattered as the router's clients.
    part_bytes = content.path.stat().st_size // NGINX_CLIENT_COUNT
    start_time = time.monotonic()
    clients = [namespace.start_process([*curl, "-r", f"{offset}-{offset + part_bytes - 1}", *download * 2])
               for offset in range(0, part_bytes * NGINX_CLIENT_COUNT, part_bytes)]
    if any(client.wait() for client in clients):
        raise RuntimeError(f"curl has failed to download from {url}")
    total_gbit = 2 * part_bytes * NGINX_CLIENT_COUNT * 8 / 1e9
    return {"gbps": total_gbit / (time.monotonic() - start_time),
            "gbps_per_core": total_gbit / read_cpu_seconds(server.pid)}


def measure_case(namespace: Namespace, content: PatternContent, name: str,
                 arguments: argparse.Namespace) -> Figures:
    namespace.run_ip_commands("link set lo mtu 1500")
    if name in ROUTER_CASES:
        if not ROUTER_CASES[name].has_segmentation_offload:
            namespace.run_ip_commands("link set lo gso_max_segs 1")
        with tempfile.TemporaryDirectory(prefix="rankcast-cache-") as cache_directory:
            return measure_router(namespace, content, ROUTER_CASES[name], cache_directory, arguments)
    if name in NGINX_URLS:
        return measure_nginx(namespace, content, NGINX_URLS[name])
    roofline_program = BUILD_DIRECTORY / "bench/bin/roofline_benchmark"
    if name in ROOFLINE_SENDER_COUNTS:
        output = run_command(namespace, [roofline_program, str(ROOFLINE_SENDER_COUNTS[name])])
        return {"gbps_per_core": find_number(r"senders: ([\d.]+)", output)}
    output = run_command(namespace, [roofline_program])
    return {"gbps_per_core": find_number(r"systematic slices, 32 per system call: *([\d.]+)", output)}


def format_cell(runs: list[Figures], column: str) -> str:
    values = [run[column] for run in runs if column in run]
    if not values:
        return ""
    value_range = f" ({min(values):.4g}-{max(values):.4g})" if min(values) != max(values) else ""
    return f"{statistics.median(values):.4g}{value_range}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASE_NAMES, default=CASE_NAMES)
    parser.add_argument("--workers", type=int, default=1,
                        help="the router's threads and CPUs. The load grows with it, and needs twice as many")
    parser.add_argument("--routers", nargs="+", type=Path, default=[BUILD_DIRECTORY / "bin/rankcast"],
                        metavar="PROGRAM", help="rankcast programs that are measured alternately")
    parser.add_argument("--load-generator", type=Path, metavar="PROGRAM",
                        default=BUILD_DIRECTORY / "bench/bin/router_load_benchmark")
    parser.add_argument("--router-options", default="", help="further options of the router")
    parser.add_argument("--load-options", default="", help="override those of the case")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--size-bytes", type=int, default=6_000_000_000)
    parser.add_argument("--content-directory", type=Path, help="keeps the published content for later runs")
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="receives every process's stderr")
    arguments = parser.parse_args()
    if not 0 < arguments.workers < len(os.sched_getaffinity(0)):
        parser.error(f"--workers is {arguments.workers}, but must be positive and leave a CPU for the load")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    rows = [(name, index) for name in arguments.cases
            for index in range(len(arguments.routers) if name in ROUTER_CASES else 1)]
    results: dict[tuple[str, int], list[Figures]] = {row: [] for row in rows}
    with tempfile.TemporaryDirectory(prefix="rankcast-bench-") as directory:
        content_directory = (arguments.content_directory or Path(directory)).resolve()
        content_directory.mkdir(exist_ok=True)
        for name, index in rows * arguments.repeats:
            case = ROUTER_CASES.get(name, RouterCase())
            size_bytes = case.size_bytes or arguments.size_bytes
            directory_name = f"{case.content_count}x{size_bytes}{'-restricted' if case.is_restricted else ''}"
            content = PatternContent(content_directory / directory_name, size_bytes, arguments.log,
                                     arguments.routers[index], case.content_count, case.is_restricted)
            print(name, index, end=" ", file=sys.stderr)
            with contextlib.ExitStack() as cleanup:
                results[name, index].append(
                    measure_case(Namespace(cleanup, arguments.log), content, name, arguments))
    all_runs = list(itertools.chain(*results.values()))
    columns = [column for column in COLUMNS if any(run.get(column) for run in all_runs)]
    print("|case|router|" + "|".join(columns) + "|\n" + "|-" * (len(columns) + 2) + "|")
    for (name, index), runs in results.items():
        print(f"|{name}|{index}|" + "|".join(format_cell(runs, column) for column in columns) + "|")


if __name__ == "__main__":
    main()
