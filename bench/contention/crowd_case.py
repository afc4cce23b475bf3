"""Many consoles, each with its own access link, fetch one file through one bottleneck."""

import concurrent.futures
import contextlib
import dataclasses
import filecmp
import math
import random
import statistics
import tempfile
import time
from pathlib import Path

from cases import SERVER_START_TIME_S, Record, wait_for_exit
from peers import Content, create_peer
from shaped_topology import FIRST_ACCESS_LINK_NUMBER, ShapedTopology
from topology import Link, get_client_address

ARRIVAL_DURATION_S = 10
FETCH_TIMEOUT_S = 160
FLUID_STEP_S = 0.005


@dataclasses.dataclass(frozen=True)
class Console:
    link_number: int
    link: Link
    arrival_s: float


def compute_fair_times_s(consoles: list[Console], shared_mbps: float, size_bytes: int) -> list[float]:
    """Gives the active consoles max-min fair goodputs. A packet lost on an access link uses both links."""
    remaining_mbit = dict.fromkeys(consoles, size_bytes * 8e-6)
    end_times_s = {}
    time_s = 0.0
    while remaining_mbit:
        active = sorted((console for console in remaining_mbit if console.arrival_s <= time_s),
                        key=lambda console: console.link.rate_mbps * (1 - console.link.loss_rate))
        free_mbps = shared_mbps
        total_cost = sum(1 / (1 - console.link.loss_rate) for console in active)
        time_s += FLUID_STEP_S
        for console in active:
            cost = 1 / (1 - console.link.loss_rate)
            goodput_mbps = min(free_mbps / total_cost, console.link.rate_mbps / cost)
            free_mbps -= goodput_mbps * cost
            total_cost -= cost
            remaining_mbit[console] -= goodput_mbps * FLUID_STEP_S
            if remaining_mbit[console] <= 0:
                del remaining_mbit[console]
                end_times_s[console] = time_s
    return [end_times_s[console] - console.arrival_s for console in consoles]


@dataclasses.dataclass(frozen=True)
class CrowdCase:
    console_count: int
    access_mbps: int
    shared_mbps: int
    buffer_ms: int
    full_rate_duration_s: int = 40  # The bottleneck needs this long for the content of all consoles.

    @property
    def name(self) -> str:
        return f"crowd/{self.console_count}x{self.access_mbps}/{self.shared_mbps}Mbit/{self.buffer_ms}ms"

    @property
    def size_bytes(self) -> int:
        return self.shared_mbps * 10**6 // 8 * self.full_rate_duration_s // self.console_count

    def sample_consoles(self, seed: int) -> list[Console]:
        """Loss is independent: a burst that lasts a number of packets stalls TCP's backoff for minutes."""
        generator = random.Random(seed)
        return [Console(FIRST_ACCESS_LINK_NUMBER + index,
                        Link(self.access_mbps, rtt_ms=generator.uniform(10, 150), buffer_ms=50,
                             loss_rate=generator.uniform(0, 0.1)),
                        generator.uniform(0, ARRIVAL_DURATION_S))
                for index in range(self.console_count)]

    def measure_run(self, peer_name: str, seed: int, content: Content, log_path: Path) -> Record:
        consoles = self.sample_consoles(seed)
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            topology = ShapedTopology(cleanup, log_path, self.shared_mbps, self.buffer_ms)
            for console in consoles:
                topology.add_link(console.link_number, console.link, seed)
            times_s = measure_fetch_times_s(consoles, peer_name, topology, content, Path(directory))
            record: Record = {
                "mean_s": statistics.mean(times_s), "slowest_s": max(times_s),
                "drop_percent": 100 * topology.read_drop_ratio(), "links": topology.stop_links(),
                "sent_percent": 100 * topology.read_sent_bytes() / (self.size_bytes * self.console_count)}
        fair_times_s = compute_fair_times_s(consoles, self.shared_mbps, self.size_bytes)
        excess_percents = [100 * (time_s / fair_s - 1) for time_s, fair_s in zip(times_s, fair_times_s)]
        return {**record, "case": self.name, "peer": peer_name, "seed": seed, "value": max(excess_percents),
                "consoles": [{**dataclasses.asdict(console), "excess_percent": excess_percent}
                             for console, excess_percent in zip(consoles, excess_percents)]}


class SimultaneousCrowdCase(CrowdCase):
    """The consoles start within 2 s. Their links differ by up to 12 times, and `access_mbps` is the mean."""

    @property
    def name(self) -> str:
        return super().name.replace("crowd/", "crowd/simultaneous/")

    def sample_consoles(self, seed: int) -> list[Console]:
        generator = random.Random(seed)
        weights = [12 ** (index / self.console_count) for index in range(self.console_count)]
        return [Console(FIRST_ACCESS_LINK_NUMBER + index,
                        Link(self.access_mbps * weight / statistics.mean(weights), buffer_ms=50,
                             rtt_ms=generator.uniform(10, 50), loss_rate=generator.uniform(0.01, 0.08)),
                        generator.uniform(0, 2))
                for index, weight in enumerate(weights)]


def measure_fetch_times_s(consoles: list[Console], peer_name: str, topology: ShapedTopology, content: Content,
                          directory: Path) -> list[float]:
    """Returns each console's time from process start to exit, or infinity if its output is not correct."""
    peers = {console: create_peer(peer_name, topology, content, directory / str(console.link_number))
             for console in consoles}
    peers[consoles[0]].start_server()
    time.sleep(SERVER_START_TIME_S)

    def measure_fetch_time_s(console: Console) -> float:
        command = peers[console].get_client_command([get_client_address(console.link_number)], False)
        time.sleep(console.arrival_s)
        start_time = time.monotonic()
        exit_code = wait_for_exit(topology.client.start_process(command), FETCH_TIMEOUT_S)
        return time.monotonic() - start_time if exit_code == 0 else math.inf

    with concurrent.futures.ThreadPoolExecutor(len(consoles)) as executor:
        times_s = list(executor.map(measure_fetch_time_s, consoles))
    return [time_s if time_s < math.inf and filecmp.cmp(content.path, peer.get_output_path(), shallow=False)
            else math.inf for time_s, peer in zip(times_s, peers.values())]
