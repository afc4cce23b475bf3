"""Two groups of endless downloads share one bottleneck, and each is compared with an equal share per flow."""

import contextlib
import dataclasses
import random
import struct
import tempfile
import time
from pathlib import Path

from cases import SERVER_START_TIME_S, Record
from peers import CONTENT_NAME, ORIGIN_ADDRESSES, Content, Curl, Rankcast
from shaped_topology import FIRST_ACCESS_LINK_NUMBER, ShapedTopology
from topology import BUILD_DIRECTORY, SERVER_ADDRESS, Command, Link, read_line

SHARED_MBPS = 100
ACCESS_LINK = Link(1000, rtt_ms=30, buffer_ms=50)
ARRIVAL_DURATION_S = 2
WARM_UP_S = 10
MEASUREMENT_S = 30

# A console with more than this multiple of the link's rate per console finishes its file and starts again.
MAX_CONSOLE_SHARE = 4

FIRST_ROUTER_PORT = 6363
FIRST_HOST_NUMBER = 10
CLOCK_LIBRARY_PATH = BUILD_DIRECTORY / "testbed/clock_offset/librankcast_clock_offset.so"
MAX_CLOCK_OFFSET_NS = 5 * 10**9

TCP_ALGORITHMS = ("cubic", "bbr")


@dataclasses.dataclass(frozen=True)
class FlowGroup:
    """`kind` is in TCP_ALGORITHMS for the kernel's TCP, or "udp", "tcp" or "four-routers" for consoles."""

    kind: str
    count: int


def set_clock_offset(path: Path, generator: random.Random) -> None:
    """Writes a ClockControl in place, because a router maps the file."""
    path.touch()
    with path.open("r+b") as file:
        file.write(struct.pack("qq", generator.randint(-MAX_CLOCK_OFFSET_NS, MAX_CLOCK_OFFSET_NS), 0))


def create_endless_file(content: Content) -> None:
    """Creates the sparse file of 1 TB that make_curl_command() downloads."""
    with (content.directory / "endless.bin").open("ab") as file:
        file.truncate(10**12)


def make_curl_command(address: str) -> Command:
    return ["curl", "-fsS", "--noproxy", "*", "--interface", address, "--output", "/dev/null",
            f"http://{SERVER_ADDRESS}:8080/endless.bin"]


def make_repeated_fetch_command(content: Content, directory: Path, routers: str, address: str) -> Command:
    """The command ends only if a fetch fails."""
    output_path = directory / address
    return ["sh", "-c", 'while "$@"; do rm "$0"; done', output_path,
            "env", f"XDG_CACHE_HOME={directory}/cache-{address}", content.binary_path,
            "fetch", CONTENT_NAME, "--quiet", content.trust_option, f"--output={output_path}",
            f"--via={routers},source={address}"]


class ShareRun:
    """Each group has one access link that is no bottleneck, and each of its flows has its own address."""

    def __init__(self, topology: ShapedTopology, content: Content, directory: Path, seed: int) -> None:
        self._topology, self._content, self._directory, self._seed = topology, content, directory, seed
        self._generator = random.Random(seed)
        self._clock_paths: list[Path] = []

    def start_servers(self, router_count: int) -> None:
        """Starts an origin, routers with offset clocks, and nginx."""
        content = self._content
        Rankcast(self._topology, content, self._directory, "").start_origin()
        for index in range(router_count):
            self._clock_paths.append(self._directory / f"clock{index}")
            set_clock_offset(self._clock_paths[-1], self._generator)
            read_line(self._topology.server.start_process(
                ["env", f"LD_PRELOAD={CLOCK_LIBRARY_PATH}", f"RANKCAST_TESTBED_CLOCK={self._clock_paths[-1]}",
                 content.binary_path, "router", f"--listen={SERVER_ADDRESS}:{FIRST_ROUTER_PORT + index}",
                 "--peer", ORIGIN_ADDRESSES[0], "--threads=1", content.trust_option,
                 content.network_key_option]))
        create_endless_file(content)
        Curl(self._topology, content, self._directory, "").start_nginx()
        time.sleep(SERVER_START_TIME_S)

    def step_first_clock(self) -> None:
        set_clock_offset(self._clock_paths[0], self._generator)

    def add_group(self, link_number: int, group: FlowGroup, loss_rate: float) -> list[Command]:
        """Returns the command of each flow."""
        udp = "blocked" if group.kind == "tcp" else "allowed"
        self._topology.add_link(link_number, dataclasses.replace(ACCESS_LINK, loss_rate=loss_rate, udp=udp),
                                self._seed)
        addresses = [f"198.18.{link_number}.{FIRST_HOST_NUMBER + index}" for index in range(group.count)]
        self._topology.client.run_ip_commands(
            *(f"address add {address}/24 dev link{link_number}" for address in addresses))
        if group.kind not in TCP_ALGORITHMS:
            return [self._make_fetch_command(group, index, address)
                    for index, address in enumerate(addresses)]
        self._topology.set_link_congestion_control(link_number, group.kind)
        return [make_curl_command(address) for address in addresses]

    def _make_fetch_command(self, group: FlowGroup, index: int, address: str) -> Command:
        router_count = len(self._clock_paths)
        routers = [f"{SERVER_ADDRESS}:{FIRST_ROUTER_PORT + (index + step) % router_count}"
                   for step in range(router_count if group.kind == "four-routers" else 1)]
        return make_repeated_fetch_command(self._content, self._directory, ",".join(routers), address)


@dataclasses.dataclass(frozen=True)
class ShareCase:
    consoles: FlowGroup
    others: FlowGroup
    queue: str

    @property
    def has_kernel_flows(self) -> bool:
        return self.others.kind in TCP_ALGORITHMS

    @property
    def name(self) -> str:
        if self.has_kernel_flows:
            return f"share/{self.consoles.count}-beside-{self.others.count}-{self.others.kind}/{self.queue}"
        return f"minority/{self.consoles.count}-{self.consoles.kind}-among-{self.others.count}/{self.queue}"

    @property
    def size_bytes(self) -> int:
        console_count = self.consoles.count + (0 if self.has_kernel_flows else self.others.count)
        duration_s = ARRIVAL_DURATION_S + WARM_UP_S + MEASUREMENT_S
        return round(SHARED_MBPS * 125_000 * duration_s * min(1, MAX_CONSOLE_SHARE / console_count))

    def measure_run(self, peer_name: str, seed: int, content: Content, log_path: Path) -> Record:
        """Any other `peer_name` than "rankcast" replaces the consoles by BBR flows."""
        groups = [self.consoles if peer_name == "rankcast" else FlowGroup("bbr", self.consoles.count),
                  self.others]
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            topology = ShapedTopology(cleanup, log_path, SHARED_MBPS, 60 if self.queue == "fifo" else 200,
                                      self.queue)
            run = ShareRun(topology, content, Path(directory), seed)
            run.start_servers(4 if self.consoles.kind == "four-routers" else 1)
            # Random loss would limit CUBIC more than the bottleneck does.
            commands = [command for number, group in enumerate(groups, FIRST_ACCESS_LINK_NUMBER)
                        for command in run.add_group(number, group, 0 if self.has_kernel_flows else 0.01)]
            random.Random(seed).shuffle(commands)
            processes = []
            for command in commands:
                processes.append(topology.client.start_process(command))
                time.sleep(ARRIVAL_DURATION_S / len(commands))
            time.sleep(WARM_UP_S)
            topology.reset_byte_counts()
            start_time = time.monotonic()
            run.step_first_clock()
            time.sleep(MEASUREMENT_S)
            failure_count = sum(process.poll() is not None for process in processes)
            share_bytes = SHARED_MBPS * 125_000 * (time.monotonic() - start_time) / len(commands)
            links = topology.stop_links()
        percents = [100 * sum(link["downlink"]["bytes"].values()) / group.count / share_bytes
                    for group, link in zip(groups, links[-2:])]
        return {"case": self.name, "peer": peer_name, "seed": seed, "value": percents[0],
                "others_percent": percents[1], "failure_count": failure_count, "links": links}


def list_share_cases() -> list[ShareCase]:
    return [
        *(ShareCase(FlowGroup("udp", console_count), FlowGroup(algorithm, flow_count), queue)
          for algorithm in TCP_ALGORITHMS for queue in ("fifo", "codel", "pie")
          for console_count, flow_count in ((1, 1), (1, 20), (10, 5), (100, 1), (100, 20))),
        *(ShareCase(FlowGroup(kind, count), FlowGroup("udp", other_count), queue)
          for kind in ("tcp", "four-routers") for queue in ("fifo", "codel")
          for count, other_count in ((1, 3), (1, 29), (6, 24))),
    ]
