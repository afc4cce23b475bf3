"""Compares rankcast with aria2c and BBR when the first of four servers falls to a tenth of its rate.

Run it as root through bench/peers/run_script. Every console lists all servers, as alternates or as mirrors.
The consoles' links add up to 90% of the servers' egress, or to --demand.
"""

import argparse
import contextlib
import filecmp
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from peers import CONTENT_NAME, ORIGIN_ADDRESSES, Aria2, Content, link_or_copy_file
from topology import Command, Link, Namespace, Topology, get_client_address, read_line

SERVER_IPS = [f"198.19.{index}.1" for index in range(4)]
LINK_NUMBERS = range(2, 14)
ACCESS_MBPS = 20
SIZE_BYTES = 50_000_000
FAULT_TIME_S = 3


class MirrorTopology(Topology):
    """server - shaper - access - client. Each server address has its own token bucket filter."""

    def __init__(self, cleanup: contextlib.ExitStack, log_path: Path) -> None:
        super().__init__(cleanup, log_path)
        self._shaper = Namespace(cleanup, log_path)
        self._link_namespace = access = Namespace(cleanup, log_path)
        for index in range(len(SERVER_IPS)):
            self._join_namespaces(self.server, self._shaper, f"server{index}", f"198.19.{index}", index)
            self._join_namespaces(self._shaper, access, f"egress{index}", f"198.19.{100 + index}", index)
        for namespace in (self._shaper, access):
            namespace.start_process(["sysctl", "-q", "net.ipv4.ip_forward=1"]).wait()

    @staticmethod
    def _join_namespaces(upstream: Namespace, downstream: Namespace, device: str, subnet: str,
                         index: int) -> None:
        upstream.run_ip_commands(f"link add {device} type veth peer name {device} netns {downstream.name}")
        for host, namespace in enumerate((upstream, downstream), start=1):
            namespace.run_ip_commands(f"address add {subnet}.{host}/24 dev {device}",
                                      f"link set {device} gso_max_segs 1 up")
        downstream.run_ip_commands(f"route add {SERVER_IPS[index]} via {subnet}.1")
        upstream.run_ip_commands(f"rule add from {SERVER_IPS[index]} table {index + 1}",
                                 f"route add default via {subnet}.2 table {index + 1} congctl lock bbr")

    def set_tcp_congestion_control(self, algorithm: str) -> None:
        assert algorithm == "bbr"

    def set_egress_rate(self, index: int, rate_mbps: float, buffer_bytes: int) -> None:
        subprocess.run(f"tc -n {self._shaper.name} qdisc replace dev egress{index} root tbf "
                       f"rate {rate_mbps}mbit burst 15000 limit {buffer_bytes}".split(), check=True)


def start_routers(server: Namespace, content: Content, directory: Path) -> None:
    shutil.copytree(content.directory / "store0", directory / "store", copy_function=link_or_copy_file)
    content.start_origin(server, ORIGIN_ADDRESSES[0], directory / "store")
    for ip in SERVER_IPS:
        read_line(server.start_process(
            [content.binary_path, "router", f"--listen={ip}:6363", "--peer", ORIGIN_ADDRESSES[0],
             "--cache-size=256MiB", content.trust_option, content.network_key_option]))


def make_client_command(program: str, content: Content, output_path: Path, link_number: int) -> Command:
    source = get_client_address(link_number)
    ips = [SERVER_IPS[(link_number + step) % len(SERVER_IPS)] for step in range(len(SERVER_IPS))]
    if program == "rankcast":
        return [content.binary_path, "fetch", CONTENT_NAME, "--quiet", content.trust_option, "--output",
                output_path, f"--via={','.join(f'{ip}:6363' for ip in ips)},source={source}"]
    return ["aria2c", "--no-conf", "--quiet", f"--no-proxy={','.join(ips)}", f"--interface={source}",
            "--disable-ipv6", "--file-allocation=none", f"--dir={output_path.parent}",
            *(["--split=16", "--min-split-size=1M", "--max-connection-per-server=4"]
              if program == "aria2c-tuned" else []),
            f"--out={output_path.name}", *(f"http://{ip}:8080/patch.bin" for ip in ips)]


def measure_slowest_time(program: str, content: Content, arguments: argparse.Namespace, seed: int) -> float:
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        topology = MirrorTopology(cleanup, arguments.log)
        egress_mbps = len(LINK_NUMBERS) * ACCESS_MBPS / arguments.demand / len(SERVER_IPS)
        buffer_bytes = round(egress_mbps * 125e3 * 0.05)
        for index in range(len(SERVER_IPS)):
            topology.set_egress_rate(index, egress_mbps, buffer_bytes)
        for number in LINK_NUMBERS:
            topology.add_link(number, Link(ACCESS_MBPS, 20, 50, arguments.loss), seed)
        if program == "rankcast":
            start_routers(topology.server, content, directory)
        else:
            Aria2(topology, content, directory, "bbr").start_server()

        def run_client(number: int) -> float:
            start_time, output_path = time.monotonic(), directory / f"output{number}"
            topology.client.start_process(make_client_command(program, content, output_path, number)).wait()
            elapsed_s = time.monotonic() - start_time
            assert filecmp.cmp(content.path, output_path, shallow=False)
            return elapsed_s

        with ThreadPoolExecutor(len(LINK_NUMBERS)) as executor:
            times_s = executor.map(run_client, LINK_NUMBERS)
            time.sleep(FAULT_TIME_S)
            topology.set_egress_rate(0, egress_mbps / 10, buffer_bytes)
    return max(times_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--demand", type=float, default=0.9)
    parser.add_argument("--loss", type=float, default=0.03)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--log", type=Path, default=Path("/dev/null"))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        content = Content(Path(directory, "content"), SIZE_BYTES, arguments.log)
        for seed in range(1, arguments.runs + 1):
            for program in ("rankcast", "aria2c-tuned", "aria2c"):
                time_s = measure_slowest_time(program, content, arguments, seed)
                print(f"run {seed}, {program}: the slowest console takes {time_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
