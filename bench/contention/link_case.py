"""One console or router shares a seeded link with the kernel's TCP flows."""

import contextlib
import dataclasses
import math
import statistics
import tempfile
import time
from pathlib import Path
from random import Random

from cases import SERVER_START_TIME_S, Record
from peers import ROUTER_ADDRESS, Content, Curl, Rankcast
from share_case import create_endless_file, make_curl_command, make_repeated_fetch_command
from topology import COMPETITOR_ADDRESS, Command, Link, Topology, get_client_address, read_line

SUBJECT_ADDRESS = get_client_address(1)
EDGE_ROUTER_ADDRESS = f"{SUBJECT_ADDRESS}:6363"

START_OFFSET_S = 3
WARM_UP_S = 10
MEASUREMENT_S = 20

# A video player fetches a chunk in each period, and averages this fraction of the link.
CHUNK_PERIOD_S = 4
VIDEO_LINK_FRACTION = 0.25

MIN_SIZE_BYTES = 32 * 10**6
MAX_SIZE_BYTES = 64 * MIN_SIZE_BYTES


@dataclasses.dataclass(frozen=True)
class LinkRun:
    """Rates are in equal shares."""

    subject_shares: float
    tcp_shares: float  # Of all competing flows together.
    counters: Record


@dataclasses.dataclass(frozen=True)
class LinkCase:
    seed: int
    link: Link
    flow_count: int
    algorithm: str
    has_video_chunks: bool = False
    is_router_uplink: bool = False
    starts_first: bool = False

    @property
    def capacity_mbps(self) -> float:
        link = self.link
        mean_rate_mbps = link.rate_mbps * statistics.mean(link.rate_multipliers)
        return (link.policer_mbps or mean_rate_mbps) * (1 - link.loss_rate)

    @property
    def size_bytes(self) -> int:
        """Is rounded up, so that few contents serve all cases. A console that finishes starts again."""
        required_bytes = self.capacity_mbps * 125_000 * (START_OFFSET_S + WARM_UP_S + MEASUREMENT_S)
        exponent = max(0, math.ceil(math.log(required_bytes / MIN_SIZE_BYTES, 4)))
        return int(min(MIN_SIZE_BYTES * 4**exponent, MAX_SIZE_BYTES))

    def describe_parameters(self) -> str:
        link = self.link
        bottleneck = "policer" if link.policer_mbps else f"{link.buffer_ms:.0f} ms {link.queue}"
        flows = f"{self.flow_count} {self.algorithm}" + (" video" if self.has_video_chunks else "")
        return ", ".join(filter(None, [
            f"{link.policer_mbps or link.rate_mbps:.0f} Mbit/s", f"{link.rtt_ms:.0f} ms", bottleneck,
            "cellular" if len(link.rate_multipliers) > 1 else "",
            f"{link.loss_rate:.1%} loss" if link.loss_rate else "", flows if self.flow_count else "alone",
            "uplink" if self.is_router_uplink else ""]))

    def measure_run(self, subject: str, content: Content, log_path: Path) -> LinkRun:
        """`subject` is "rankcast", "bbr" for a BBR flow in its place, or "none"."""
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            topology = Topology(cleanup, log_path)
            topology.add_link(1, self.link, self.seed)
            topology.set_address_congestion_control(COMPETITOR_ADDRESS, self.algorithm)
            create_endless_file(content)
            Curl(topology, content, Path(directory), "").start_nginx()
            groups = [self._prepare_subject(subject, topology, content, Path(directory)),
                      [self._make_competitor_command()] * self.flow_count]
            processes = []
            for commands, wait_s in zip(groups if self.starts_first else reversed(groups),
                                        (START_OFFSET_S, WARM_UP_S)):
                processes += [topology.client.start_process(command) for command in commands]
                time.sleep(wait_s)
            topology.reset_byte_counts()
            start_time = time.monotonic()
            time.sleep(MEASUREMENT_S)
            duration_s = time.monotonic() - start_time
            failure_count = sum(process.poll() is not None for process in processes)
            [counters] = topology.stop_links()
        share_bytes = self.capacity_mbps * 125_000 * duration_s / (self.flow_count + 1)
        byte_counts = counters["downlink"]["bytes"]
        return LinkRun(byte_counts.get(SUBJECT_ADDRESS, 0) / share_bytes,
                       byte_counts.get(COMPETITOR_ADDRESS, 0) / share_bytes,
                       {"failure_count": failure_count, "links": [counters]})

    def _prepare_subject(self, subject: str, topology: Topology, content: Content,
                         directory: Path) -> list[Command]:
        if subject == "none":
            return []
        if subject == "bbr":
            topology.set_address_congestion_control(SUBJECT_ADDRESS, "bbr")
            return [make_curl_command(SUBJECT_ADDRESS)]
        Rankcast(topology, content, directory, "").start_server()
        if self.is_router_uplink:
            read_line(topology.client.start_process(
                [content.binary_path, "router", "--listen", EDGE_ROUTER_ADDRESS, "--peer", ROUTER_ADDRESS,
                 "--threads=1", "--cache-size=256MiB", content.trust_option, content.network_key_option]))
        time.sleep(SERVER_START_TIME_S + 0.01 * self.link.rtt_ms * self.is_router_uplink)
        router = EDGE_ROUTER_ADDRESS if self.is_router_uplink else ROUTER_ADDRESS
        return [make_repeated_fetch_command(content, directory, router, SUBJECT_ADDRESS)]

    def _make_competitor_command(self) -> Command:
        command = make_curl_command(COMPETITOR_ADDRESS)
        if not self.has_video_chunks:
            return command
        chunk_bytes = round(VIDEO_LINK_FRACTION * self.capacity_mbps * 125_000 * CHUNK_PERIOD_S)
        return ["sh", "-c", f'while sleep {CHUNK_PERIOD_S} & "$@"; do wait; done', "sh", *command,
                "--range", f"0-{chunk_bytes}"]


def sample_logarithmic(generator: Random, minimum: float, maximum: float) -> float:
    return round(math.exp(generator.uniform(math.log(minimum), math.log(maximum))), 1)


def sample_cellular_trace(generator: Random, count: int) -> tuple[float, ...]:
    """Returns log-normal rate multipliers, each of which is correlated with the previous one."""
    correlation, sigma = 0.7, generator.uniform(0.3, 0.6)
    values = [0.0]
    while len(values) < count:
        values.append(correlation * values[-1] + generator.gauss(0, sigma * math.sqrt(1 - correlation**2)))
    return tuple(round(math.exp(value), 2) for value in values)


def sample_link_case(seed: int, max_mbps: float) -> LinkCase:
    generator = Random(seed)
    link = Link(sample_logarithmic(generator, 5, max_mbps), sample_logarithmic(generator, 5, 300),
                sample_logarithmic(generator, 5, 1000), generator.choice([0, 0, 0, 0.005, 0.02]))
    kind = generator.choices(["fifo", "codel", "pie", "policer", "cellular"], [5, 1, 1, 1, 1])[0]
    if kind in ("codel", "pie"):
        link = dataclasses.replace(link, queue=kind, buffer_ms=200)
    elif kind == "policer":
        link = dataclasses.replace(link, policer_mbps=link.rate_mbps, rate_mbps=10 * link.rate_mbps)
    elif kind == "cellular":
        # The measurement covers whole cycles.
        link = Link(min(link.rate_mbps, 100), sample_logarithmic(generator, 30, 90),
                    sample_logarithmic(generator, 150, 1000), link.loss_rate,
                    jitter_ms=generator.randint(2, 10), rate_interval_ms=100,
                    rate_multipliers=sample_cellular_trace(generator, 10 * MEASUREMENT_S))
    has_video_chunks = generator.random() < 0.1
    return LinkCase(seed, link, 1 if has_video_chunks else generator.choice([0, 1, 1, 1, 2, 2, 3, 4, 6, 8]),
                    generator.choice(["cubic", "bbr"]), has_video_chunks,
                    is_router_uplink=kind != "cellular" and generator.random() < 0.2,
                    starts_first=generator.random() < 0.5)
