"""Measures Gbit of content per CPU second of a router, of nginx and of the roofline program on loopback."""

import argparse
import contextlib
import dataclasses
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from peers import CONTENT_NAME, ORIGIN_ADDRESSES, Content
from topology import BUILD_DIRECTORY, Command, Namespace, read_line

ROUTER_ADDRESS = "127.0.0.1:6363"
NGINX_URLS = {"nginx-https": "https://127.0.0.1:8443", "nginx-http": "http://127.0.0.1:8080"}
NGINX_CLIENT_COUNT = 10

Figures = dict[str, float]


@dataclasses.dataclass(frozen=True)
class RouterCase:
    load_options: str = ""
    worker_count: int = 1
    cache_size: str = "8GiB"
    is_warm: bool = True
    has_disk_cache: bool = False
    has_segmentation_offload: bool = True


PACED_OPTIONS = "--clients 2000 --threads 20 --warmup 4"
PACED_250_OPTIONS = "--clients 250 --threads 3 --warmup 4 --min-mbps 5 --max-mbps 50"
COLD_OPTIONS = "--pattern partitioned --clients 8 --warmup 0 --duration 60"
ROUTER_CASES = {
    "warm": RouterCase(),
    "warm-dense": RouterCase("--dense"),
    "paced": RouterCase(f"{PACED_OPTIONS} --min-mbps 5 --max-mbps 50", worker_count=8),
    "paced-250": RouterCase(PACED_250_OPTIONS),
    "paced-250-no-offload": RouterCase(PACED_250_OPTIONS, worker_count=2, has_segmentation_offload=False),
    "paced-slow": RouterCase(f"{PACED_OPTIONS} --min-mbps 3 --max-mbps 13", worker_count=4),
    "shared-700": RouterCase("--clients 700 --threads 7 --warmup 8 --min-mbps 5 --max-mbps 50 "
                             "--shared-mbps 120"),
    "slow-2000": RouterCase("--clients 2000 --threads 8 --warmup 8 --min-mbps 1 --max-mbps 1 --buffer-ms 200",
                            worker_count=2),
    "paced-dense": RouterCase(f"{PACED_OPTIONS} --min-mbps 3 --max-mbps 13 --dense", worker_count=8),
    "workers-1": RouterCase("--no-verify"),
    "workers-4": RouterCase("--no-verify --clients 60 --threads 10", worker_count=4),
    "workers-8": RouterCase("--no-verify --clients 110 --threads 22", worker_count=8),
    "workers-8-verified": RouterCase("--clients 110 --threads 22", worker_count=8),
    "same-1": RouterCase("--no-verify --pattern same"),
    "same-8": RouterCase("--no-verify --pattern same --clients 110 --threads 22", worker_count=8),
    "cold": RouterCase(COLD_OPTIONS, is_warm=False),
    "cold-8": RouterCase(COLD_OPTIONS, worker_count=8, is_warm=False),
    "cold-evicting": RouterCase(COLD_OPTIONS, cache_size="512MiB", is_warm=False),
    "disk": RouterCase(COLD_OPTIONS, cache_size="512MiB", has_disk_cache=True),
    "disk-paced": RouterCase(PACED_250_OPTIONS, cache_size="1GiB", has_disk_cache=True),
    "merge": RouterCase("--pattern single --clients 10000 --threads 16 --warmup 0 --duration 60",
                        worker_count=4, is_warm=False),
    "load-300": RouterCase("--clients 300 --threads 12 --warmup 4 --min-mbps 50 --max-mbps 50"),
    "load-1000": RouterCase("--clients 1000 --threads 12 --warmup 4 --min-mbps 50 --max-mbps 50"),
}
ROOFLINE_SENDER_COUNTS = {"roofline-1": 1, "roofline-8": 8}
CASE_NAMES = ["roofline", *ROOFLINE_SENDER_COUNTS, *NGINX_URLS, *ROUTER_CASES]
COLUMNS = ["gbps", "gbps_per_core", "gbps_per_client_core", "link_utilization", "jain_fairness", "rank_waste",
           "wire_bytes_per_byte", "p95_queue_ms", "slices_per_message", "slices_per_uplink_packet",
           "peak_rss_mib", "upstream_generations", "disk_read_gb"]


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


@contextlib.contextmanager
def evict_from_page_cache(path: Path) -> Iterator[None]:
    """Evicts the file's pages every 100 ms, as on a host whose memory is much smaller than the file."""
    stop_event = threading.Event()

    def evict_pages() -> None:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def evict_until_stopped() -> None:
        while not stop_event.wait(0.1):
            evict_pages()

    with path.open("rb") as file:
        os.fdatasync(file)
        evict_pages()
        thread = threading.Thread(target=evict_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


def measure_router(namespace: Namespace, content: Content, build_directory: Path, case: RouterCase,
                   cache_directory: Path) -> Figures:
    program = content.binary_path
    for index, address in enumerate(ORIGIN_ADDRESSES):
        content.start_origin(namespace, address, content.directory / f"store{index}")
    disk_options = [f"--disk-cache={cache_directory}", "--disk-cache-size=64GiB"]
    router = namespace.start_process(
        [program, "router", "--listen", ROUTER_ADDRESS, "--admin", ROUTER_ADDRESS, content.trust_option,
         content.network_key_option, f"--threads={case.worker_count}", f"--cache-size={case.cache_size}",
         *(f"--peer={address}" for address in ORIGIN_ADDRESSES),
         *(disk_options if case.has_disk_cache else [])])
    read_line(router)
    if case.is_warm:
        run_command(namespace, [program, "prefetch", CONTENT_NAME, "--router", ROUTER_ADDRESS,
                                content.network_key_option])
    with contextlib.ExitStack() as cleanup:
        if case.has_disk_cache:
            cleanup.enter_context(evict_from_page_cache(cache_directory / "rankcast-cache.data"))
        figures: Figures = json.loads(run_command(namespace, [
            build_directory / "bench/bin/router_load_benchmark", CONTENT_NAME, content.trust_option,
            f"--via={ROUTER_ADDRESS}", f"--router-pid={router.pid}", *case.load_options.split()]))
    if case.has_disk_cache:
        io_counters = Path(f"/proc/{router.pid}/io").read_text()
        figures["disk_read_gb"] = find_number(r"read_bytes: (\d+)", io_counters) / 1e9
    if figures["verification_failures"] or figures["unserved_clients"]:
        raise RuntimeError(f"a client has received wrong data or none: {figures}")
    status = json.loads(run_command(namespace, [program, "status", ROUTER_ADDRESS, "--json"]))
    peak_rss_kib = find_number(r"VmHWM:\s*(\d+)", Path(f"/proc/{router.pid}/status").read_text())
    return figures | {"peak_rss_mib": peak_rss_kib / 1024,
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


def measure_case(namespace: Namespace, content: Content, build_directory: Path, name: str) -> Figures:
    namespace.run_ip_commands("link set lo mtu 1500")
    if name in ROUTER_CASES:
        if not ROUTER_CASES[name].has_segmentation_offload:
            namespace.run_ip_commands("link set lo gso_max_segs 1")
        with tempfile.TemporaryDirectory(prefix="rankcast-cache-") as cache_directory:
            return measure_router(namespace, content, build_directory, ROUTER_CASES[name],
                                  Path(cache_directory))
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
    parser.add_argument("--builds", nargs="+", type=Path, default=[BUILD_DIRECTORY], metavar="DIRECTORY",
                        help="build directories whose routers and load generators are measured alternately")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--size-bytes", type=int, default=6_000_000_000)
    parser.add_argument("--content-directory", type=Path, help="keeps the published content for later runs")
    parser.add_argument("--log", type=Path, default=Path(os.devnull), help="receives every process's stderr")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    rows = [(name, index) for name in arguments.cases
            for index in range(len(arguments.builds) if name in ROUTER_CASES else 1)]
    results: dict[tuple[str, int], list[Figures]] = {row: [] for row in rows}
    with tempfile.TemporaryDirectory(prefix="rankcast-bench-") as directory:
        content_directory = (arguments.content_directory or Path(directory)).resolve()
        content_directory.mkdir(exist_ok=True)
        contents = [Content(content_directory / str(index), arguments.size_bytes, arguments.log,
                            build / "bin/rankcast") for index, build in enumerate(arguments.builds)]
        for name, index in rows * arguments.repeats:
            with contextlib.ExitStack() as cleanup:
                namespace = Namespace(cleanup, arguments.log)
                results[name, index].append(
                    measure_case(namespace, contents[index], arguments.builds[index], name))
            print(name, index, json.dumps(results[name, index][-1]), file=sys.stderr)
    print("|case|build|" + "|".join(COLUMNS) + "|\n" + "|-" * (len(COLUMNS) + 2) + "|")
    for (name, index), runs in results.items():
        print(f"|{name}|{index}|" + "|".join(format_cell(runs, column) for column in COLUMNS) + "|")


if __name__ == "__main__":
    main()
