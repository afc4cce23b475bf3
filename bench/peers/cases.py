"""The cases of the benchmark, and how one run of each is measured."""

import abc
import dataclasses
import filecmp
import os
import select
import time
from pathlib import Path
from typing import Any

from peers import Content, create_peer
from topology import COMPETITOR_ADDRESS, Link, Process, Topology, get_client_address, kill_process_group

LOSS_PERCENT_PAIRS = [(0, 0), (1, 1), (2, 6), (8, 8), (10, 10)]
SERVER_START_TIME_S = 0.5  # Lets the router learn its route before the clock starts.
FAULT_TIME_S = 3
SERVER_OUTAGE_S = 2
SHARE_WARM_UP_S = 5
SHARE_DURATION_S = 25

Record = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Case(abc.ABC):
    name: str
    links: tuple[Link, ...]
    size_bytes: int

    @abc.abstractmethod
    def measure_run(self, peer_name: str, topology: Topology, content: Content, directory: Path) -> Record:
        """Returns at least `value`, which is 0 for a failed run, and the counters of the `links`."""

    @abc.abstractmethod
    def describe_value(self) -> str:
        """Returns the unit of `value`, and its ideal."""


def wait_for_exit(process: Process, timeout_s: float) -> int | None:
    """Popen.wait() with a timeout polls, which would add up to 50 ms to the measured time."""
    with open(os.pidfd_open(process.pid), "rb") as descriptor:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        poller.poll(1000 * timeout_s)
    return process.poll()


@dataclasses.dataclass(frozen=True)
class TransferCase(Case):
    """One transfer, timed from process start to exit, and compared with its source."""

    failed_link_number: int | None = None
    restarts_server: bool = False

    def get_ideal_time_s(self) -> float:
        capacities = [link.rate_mbps * (1 - link.loss_rate) for link in self.links]
        size_mbit = self.size_bytes * 8e-6
        if self.failed_link_number:
            remaining_mbit = size_mbit - FAULT_TIME_S * sum(capacities)
            return FAULT_TIME_S + remaining_mbit / (sum(capacities) - capacities[self.failed_link_number - 1])
        return size_mbit / sum(capacities) + (SERVER_OUTAGE_S if self.restarts_server else 0)

    def describe_value(self) -> str:
        return f"{self.size_bytes * 8e-6 / self.get_ideal_time_s():.1f} Mbit/s"

    def measure_run(self, peer_name: str, topology: Topology, content: Content, directory: Path) -> Record:
        peer = create_peer(peer_name, topology, content, directory / "peer")
        server = peer.start_server()
        time.sleep(SERVER_START_TIME_S)
        expects_faults = bool(self.failed_link_number or self.restarts_server)
        command = peer.get_client_command([get_client_address(1), get_client_address(2)], expects_faults)
        start_time = time.monotonic()
        client = topology.client.start_process(command)
        if self.failed_link_number:
            time.sleep(FAULT_TIME_S)
            topology.block_link(self.failed_link_number)
        if self.restarts_server:
            time.sleep(FAULT_TIME_S)
            kill_process_group(server)
            time.sleep(SERVER_OUTAGE_S)
            peer.start_server()
        exit_code = wait_for_exit(client, timeout_s=3 * self.get_ideal_time_s() + 20)
        elapsed_s = time.monotonic() - start_time
        is_correct = exit_code == 0 and filecmp.cmp(content.path, peer.get_output_path(), shallow=False)
        return {"value": self.size_bytes * 8e-6 / elapsed_s if is_correct else 0, "elapsed_s": elapsed_s,
                "exit_code": exit_code, "links": topology.stop_links()}


@dataclasses.dataclass(frozen=True)
class SharingCase(Case):
    """The peer's share of the IP bytes of a link on which another flow has started first."""

    competitor_name: str

    def describe_value(self) -> str:
        return "50%"

    def measure_run(self, peer_name: str, topology: Topology, content: Content, directory: Path) -> Record:
        peer = create_peer(peer_name, topology, content, directory / "peer")
        competitor = create_peer(self.competitor_name, topology, content, directory / "competitor")
        peer.start_server()
        if self.competitor_name != peer_name:
            competitor.start_server()
        for flow, address in ((competitor, COMPETITOR_ADDRESS), (peer, get_client_address(1))):
            topology.client.start_process(flow.get_client_command([address], expects_faults=False))
            time.sleep(SHARE_WARM_UP_S)
        topology.reset_byte_counts()
        time.sleep(SHARE_DURATION_S)
        links = topology.stop_links()
        byte_counts = links[0]["downlink"]["bytes"]
        total_bytes = sum(byte_counts.values())
        return {"value": 100 * byte_counts.get(get_client_address(1), 0) / total_bytes,
                "total_mbps": total_bytes * 8e-6 / SHARE_DURATION_S, "links": links}


def make_console_links(loss_percent: tuple[int, int], mean_burst_packets: float = 1,
                       udp: str = "allowed") -> tuple[Link, Link]:
    return (Link(100, 20, 20, loss_percent[0] / 100, mean_burst_packets, udp=udp),
            Link(30, 60, 60, loss_percent[1] / 100, mean_burst_packets, udp=udp))


def list_cases() -> list[Case]:
    small_bytes, large_bytes = 10**8, 10**9
    typical_links = make_console_links((2, 6))
    return [
        *(TransferCase(f"{label}/loss-{pair[0]}-{pair[1]}", make_console_links(pair), size_bytes)
          for label, size_bytes in (("100MB", small_bytes), ("1GB", large_bytes))
          for pair in LOSS_PERCENT_PAIRS),
        *(TransferCase(f"burst/loss-{pair[0]}-{pair[1]}", make_console_links(pair, 8), small_bytes)
          for pair in ((2, 6), (10, 10))),
        *(TransferCase(f"udp-blocked/loss-{pair[0]}-{pair[1]}", make_console_links(pair, udp="blocked"),
                       small_bytes)
          for pair in ((0, 0), (2, 6), (10, 10))),
        *(TransferCase(f"fault/link-{number}-fails", typical_links, small_bytes, failed_link_number=number)
          for number in (1, 2)),
        TransferCase("fault/server-restarts", typical_links, small_bytes, restarts_server=True),
        *(SharingCase(f"share/{competitor}/buffer-{buffer_ms}ms", (Link(100, 20, buffer_ms),), large_bytes,
                      competitor)
          for competitor in ("curl-bbr", "curl-cubic", "rankcast") for buffer_ms in (20, 200)),
    ]
