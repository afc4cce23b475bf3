"""A server namespace and a client namespace, joined by emulated links."""

import contextlib
import dataclasses
import json
import os
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
SERVER_ADDRESS = "198.18.1.1"

# A second address of the client on link 1, so that the link can count two flows separately.
COMPETITOR_ADDRESS = "198.18.1.3"

Command = list[str | Path]
Process = subprocess.Popen[str]


@dataclasses.dataclass(frozen=True)
class Link:
    rate_mbps: float
    rtt_ms: float
    buffer_ms: float
    loss_rate: float = 0
    mean_burst_packets: float = 1
    queue: str = "fifo"
    udp: str = "allowed"
    jitter_ms: float = 0
    policer_mbps: float = 0
    rate_multipliers: tuple[float, ...] = (1,)
    rate_interval_ms: float = 1000

    def list_options(self) -> list[str]:
        """Returns the options of tun_link_benchmark."""
        values = {**dataclasses.asdict(self), "rate_multipliers": ",".join(map(str, self.rate_multipliers))}
        return [f"--{key.replace('_', '-')}={value}" for key, value in values.items()]


def get_client_address(link_number: int) -> str:
    return f"198.18.{link_number}.2"


def kill_process_group(process: Process) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def read_line(process: Process) -> str:
    assert process.stdout
    line = process.stdout.readline()
    if not line:
        raise RuntimeError(f"{process.args!r} has exited with code {process.wait()}")
    return line


class Host:
    """Starts processes that end with `cleanup`."""

    def __init__(self, cleanup: contextlib.ExitStack, log_path: Path) -> None:
        self._cleanup = cleanup
        self._log = cleanup.enter_context(log_path.open("a"))

    def start_process(self, command: Command) -> Process:
        process = self._cleanup.enter_context(subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=self._log, text=True, start_new_session=True))
        self._cleanup.callback(kill_process_group, process)
        return process


class Namespace(Host):
    """A network namespace. It and its processes end with `cleanup`."""

    def __init__(self, cleanup: contextlib.ExitStack, log_path: Path) -> None:
        super().__init__(cleanup, log_path)
        self.name = f"rankcast-bench-{uuid.uuid4().hex[:12]}"
        subprocess.run(["ip", "netns", "add", self.name], check=True)
        cleanup.callback(subprocess.call, ["ip", "netns", "delete", self.name])
        self.start_process(["sysctl", "-q", "net.ipv6.conf.default.disable_ipv6=1",
                            "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0"]).wait()
        self.run_ip_commands("link set lo up")

    def run_ip_commands(self, *commands: str) -> None:
        subprocess.run(["ip", "-n", self.name, "-batch", "-"], input="\n".join(commands), text=True,
                       check=True)

    def start_process(self, command: Command) -> Process:
        return super().start_process(["ip", "netns", "exec", self.name, *command])


class Topology:
    """Link N joins 198.18.N.1 to 198.18.N.2. The client's address selects the link in both directions."""

    def __init__(self, cleanup: contextlib.ExitStack, log_path: Path) -> None:
        self.server = Namespace(cleanup, log_path)
        self.client = Namespace(cleanup, log_path)
        self._link_namespace = self.server  # Has the upstream end of each link.
        self._links: dict[int, Process] = {}

    def _start_link(self, number: int, link: Link, seed: int, device: str, upstream: Namespace,
                    downstream: Namespace) -> None:
        """Creates `device` in both namespaces."""
        self._links[number] = upstream.start_process(
            [BUILD_DIRECTORY / "bench/bin/tun_link_benchmark", upstream.name, downstream.name, device,
             *link.list_options(), f"--seed={seed * 10 + number}"])
        read_line(self._links[number])

    def add_link(self, number: int, link: Link, seed: int) -> None:
        device = f"link{number}"
        self._start_link(number, link, seed, device, self._link_namespace, self.client)
        for host, namespace in enumerate((self._link_namespace, self.client), start=1):
            namespace.run_ip_commands(f"address add 198.18.{number}.{host}/24 dev {device}",
                                      f"link set {device} mtu 1500 txqueuelen 4096 up")
        self.client.run_ip_commands(f"rule add from 198.18.{number}.0/24 table {number}",
                                    f"route add default dev {device} table {number}")
        if number == 1:
            self.client.run_ip_commands(f"address add {COMPETITOR_ADDRESS}/24 dev {device}")

    def set_tcp_congestion_control(self, algorithm: str) -> None:
        """Uses routes, because the host limits a namespace's sysctl. The lock extends to MPTCP subflows."""
        for number in self._links:
            self.server.run_ip_commands(
                f"route replace 198.18.{number}.0/24 dev link{number} congctl lock {algorithm}")

    def set_address_congestion_control(self, address: str, algorithm: str) -> None:
        """Applies to the connections to one of the client's addresses on link 1."""
        self.server.run_ip_commands(f"route replace {address}/32 dev link1 congctl lock {algorithm}")

    def block_link(self, number: int) -> None:
        self._links[number].send_signal(signal.SIGUSR1)

    def reset_byte_counts(self) -> None:
        for link in self._links.values():
            link.send_signal(signal.SIGUSR2)

    def stop_links(self) -> list[dict[str, Any]]:
        """Returns the counters of each link."""
        for link in self._links.values():
            link.terminate()
        return [json.loads(read_line(link)) for link in self._links.values()]
