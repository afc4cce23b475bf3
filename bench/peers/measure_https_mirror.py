"""Measures fetches that have an HTTPS mirror, with nginx behind emulated links.

Run it as root through bench/peers/run_script.
  outage  No router runs. It alternates rankcast with aria2c, which downloads one file with as many bytes.
  room    The router has room. It prints the part of the bytes that the mirror has supplied.
  crowd   Consoles arrive with 4 times the demand that the router's port can serve.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from peers import (CONTENT_NAME, ORIGIN_ADDRESSES, ROUTER_ADDRESS, URL, Aria2, Content, Rankcast, start_nginx,
                   write_random_file)
from topology import SERVER_ADDRESS, Command, Link, Namespace, Topology, get_client_address, read_line

HTTPS_ROOT = f"https://{SERVER_ADDRESS}:8443"
LINKS = {"100Mbit-40ms": Link(100, 40, 50), "100Mbit-100ms-2%": Link(100, 100, 50, 0.02),
         "20Mbit-150ms-10%": Link(20, 150, 50, 0.1), "500Mbit-20ms": Link(500, 20, 50)}
TRANSFER_TIME_S = 25
ADMIN_ADDRESS = "127.0.0.1:9100"
DATA_PACKET_BYTES = 1216  # With the headers of UDP and IPv4.
CROWD_LINK = Link(20, 40, 50)
CROWD_PORT_MBPS = 60
CROWD_SIZE_BYTES = 40_000_000
CROWD_ARRIVAL_DURATION_S = 90


class MirroredContent(Content):
    """Also two trees of that size, of which the second replaces the first one's data, and their mirror."""

    max_wait_s = 10.0

    def publish_files(self, namespace: Namespace, size_bytes: int) -> None:
        super().publish_files(namespace, size_bytes)
        for number in 1, 2:
            tree = self.directory / f"tree{number}"
            tree.mkdir()
            for index in range(20):
                write_random_file(tree / f"{index}.pak", size_bytes // 20)
            self.publish_file(namespace, tree, f"/bench/tree{number}", "--product=bench", "--component=game",
                              *(["--base=/bench/tree1"] if number == 2 else []))
        read_line(namespace.start_process(
            [self.binary_path, "mirror", self.directory / "mirror", self.trust_option,
             self.network_key_option, f"--max-wait={self.max_wait_s}",
             *(f"--origin={address}" for address in ORIGIN_ADDRESSES)]))
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=mirror", "-addext",
             f"subjectAltName=IP:{SERVER_ADDRESS}", "-out", self.directory / "tls.pem", "-keyout",
             self.directory / "tls.key"], check=True, capture_output=True)


class Site:
    """A topology with nginx, and without a router so far."""

    tcp_algorithm = "bbr"

    def __init__(self, cleanup: contextlib.ExitStack, size_bytes: int, links: list[Link], seed: int) -> None:
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        log_path = self.directory / "log"
        self.content = MirroredContent(self.directory / "content", size_bytes, log_path)
        self.topology = Topology(cleanup, log_path)
        for number, link in enumerate(links, start=1):
            self.topology.add_link(number, link, seed)
        self.topology.set_tcp_congestion_control(self.tcp_algorithm)
        root = self.content.directory
        os.environ["SSL_CERT_FILE"] = str(root / "tls.pem")
        start_nginx(self.topology.server, self.directory, root,
                    f"8443 ssl; ssl_protocols TLSv1.3; ssl_certificate {root}/tls.pem; "
                    f"ssl_certificate_key {root}/tls.key")

    def start_router(self, *options: str) -> None:
        Rankcast(self.topology, self.content, self.directory, self.tcp_algorithm).start_server(*options)

    def run_client(self, command: Command, output_path: Path, expected_path: Path) -> tuple[float, str]:
        """Returns the time from the start of the process to its exit, and its stdout."""
        start_time = time.monotonic()
        stdout, _ = self.topology.client.start_process(command).communicate()
        time_s = time.monotonic() - start_time
        subprocess.run(["diff", "-rq", "-x", ".rankcast*", expected_path, output_path], check=True)
        return time_s, stdout

    def run_fetch(self, name: str, output_name: str, link_number: int = 1) -> dict[str, Any]:
        source = f"source={get_client_address(link_number)}"
        output_path = self.directory / "outputs" / output_name
        output_path.parent.mkdir(exist_ok=True)
        time_s, stdout = self.run_client(
            [self.content.binary_path, "fetch", name, "--json", "--quiet", self.content.trust_option,
             f"--output={output_path}", f"--via={ROUTER_ADDRESS},{source}",
             f"--via={HTTPS_ROOT}/mirror,{source}"], output_path,
            self.content.path if name == CONTENT_NAME else self.content.directory / Path(name).name)
        return {**json.loads(stdout), "time_s": time_s}

    def run_fetches(self) -> dict[str, dict[str, Any]]:
        reports = {"file": self.run_fetch(CONTENT_NAME, "file"),
                   "tree": self.run_fetch("/bench/tree1", "game"),
                   "update": self.run_fetch("/bench/tree2", "game")}
        shutil.rmtree(self.directory / "outputs")
        return reports

    def run_aria2(self) -> float:
        peer = Aria2(self.topology, self.content, self.directory, self.tcp_algorithm)
        command = peer.get_client_command([get_client_address(1)], expects_faults=False)
        command[command.index(URL)] = f"{HTTPS_ROOT}/{self.content.path.name}"
        time_s, _ = self.run_client([*command, f"--ca-certificate={os.environ['SSL_CERT_FILE']}"],
                                    peer.get_output_path(), self.content.path)
        peer.get_output_path().unlink()
        return time_s


def measure_link(arguments: argparse.Namespace, link_name: str) -> None:
    link = LINKS[link_name]
    with contextlib.ExitStack() as cleanup:
        site = Site(cleanup, int(link.rate_mbps * 1e6 / 8 * arguments.transfer_time), [link], arguments.seed)
        if arguments.case == "room":
            site.start_router()
        for _ in range(arguments.repeats):
            aria2_time_s = site.run_aria2() if arguments.case == "outage" else None
            results = [
                f"{job} {report['time_s']:.2f} s, " + (
                    f"{aria2_time_s / report['time_s']:.3f} of aria2c's rate" if aria2_time_s else
                    f"{100 * report['mirror_bytes'] / report['size_bytes']:.2f}% from the mirror")
                for job, report in site.run_fetches().items()]
            print(f"{arguments.case} {link_name}: {'; '.join(results)}", flush=True)


def measure_crowd(arguments: argparse.Namespace, seed: int) -> None:
    console_count = round(4 * CROWD_PORT_MBPS * 1e6 / 8 * CROWD_ARRIVAL_DURATION_S / CROWD_SIZE_BYTES)
    generator = random.Random(seed)
    arrivals_s = [generator.uniform(0, CROWD_ARRIVAL_DURATION_S) for _ in range(console_count)]
    with contextlib.ExitStack() as cleanup:
        site = Site(cleanup, CROWD_SIZE_BYTES, [CROWD_LINK] * console_count, seed)
        site.start_router(f"--egress-limit={CROWD_PORT_MBPS}Mbit/s", f"--admin={ADMIN_ADDRESS}",
                          f"--service={arguments.service}")
        alone_time_s = site.run_fetch(CONTENT_NAME, "alone")["time_s"]

        def run_console(index: int) -> dict[str, Any]:
            time.sleep(arrivals_s[index])
            report = site.run_fetch(CONTENT_NAME, str(index), index + 1)
            os.unlink(report["output"])
            return report

        with ThreadPoolExecutor(console_count) as executor:
            pending_reports = executor.map(run_console, range(console_count))
            time.sleep(10)  # The first consoles cannot fill the port.
            start_bytes, start_time = count_router_bytes(site), time.monotonic()
            time.sleep(CROWD_ARRIVAL_DURATION_S - 10)
            port_mbps = 8e-6 * (count_router_bytes(site) - start_bytes) / (time.monotonic() - start_time)
            reports = list(pending_reports)
    delays_s = sorted(report["time_s"] - alone_time_s for report in reports)
    mirror_percent = 100 * statistics.mean(report["mirror_bytes"] for report in reports) / CROWD_SIZE_BYTES
    print(f"crowd of {console_count}, seed {seed}: port {100 * port_mbps / CROWD_PORT_MBPS:.1f}% full, "
          f"{mirror_percent:.1f}% from the mirror; delay over {alone_time_s:.1f} s alone: median "
          f"{statistics.median(delays_s):.1f} s, p90 {delays_s[len(delays_s) * 9 // 10]:.1f} s, maximum "
          f"{delays_s[-1]:.1f} s; {sum(delay_s > arguments.max_wait for delay_s in delays_s)} above "
          f"the limit of {arguments.max_wait:g} s", flush=True)


def count_router_bytes(site: Site) -> int:
    """Returns the IP bytes of the router's Data packets."""
    metrics, _ = site.topology.server.start_process(
        ["curl", "-fsS", "--noproxy", "*", f"http://{ADMIN_ADDRESS}/metrics"]).communicate()
    return DATA_PACKET_BYTES * sum(round(float(line.split()[-1])) for line in metrics.splitlines()
                                   if line.startswith("rankcast_slices_sent_total"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["outage", "room", "crowd"])
    parser.add_argument("--link", action="append", choices=LINKS, help="default: all")
    parser.add_argument("--transfer-time", type=float, default=TRANSFER_TIME_S, help="at the link's rate")
    parser.add_argument("--max-wait", type=float, default=MirroredContent.max_wait_s)
    parser.add_argument("--tcp", choices=["bbr", "cubic"], default=Site.tcp_algorithm)
    parser.add_argument("--service", choices=["ordered", "equal"], default="ordered")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    MirroredContent.max_wait_s = arguments.max_wait
    Site.tcp_algorithm = arguments.tcp
    if arguments.case == "crowd":
        for seed in range(arguments.seed, arguments.seed + arguments.repeats):
            measure_crowd(arguments, seed)
    else:
        for link_name in arguments.link or LINKS:
            measure_link(arguments, link_name)


if __name__ == "__main__":
    main()
