"""A server whose traffic crosses one bottleneck before it reaches the clients' links."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

from topology import SERVER_ADDRESS, Link, Namespace, Topology

FIRST_ACCESS_LINK_NUMBER = 2
ETHERNET_HEADER_BYTES = 14
STEERING_PATH = "/sys/class/net/link1/queues/rx-0/rps_cpus"
BURST_S = 0.001  # Lets the filter keep its rate when its timer is late.


class ShapedTopology(Topology):
    """server - shaper - access - client. Link 1 joins the server to the shaper.

    A FIFO is the kernel's token bucket filter. It is not on the server, where TCP would get back-pressure
    instead of a queue and drops. CoDel and PIE are the testbed's, because many kernels lack those modules.
    """

    def __init__(self, cleanup: contextlib.ExitStack, log_path: Path, rate_mbps: float, buffer_ms: float,
                 queue: str = "fifo") -> None:
        super().__init__(cleanup, log_path)
        self._shaper = shaper = Namespace(cleanup, log_path)
        self._link_namespace = access = Namespace(cleanup, log_path)
        if queue == "fifo":
            self._add_kernel_fifo(rate_mbps, buffer_ms)
        else:
            self._start_link(0, Link(rate_mbps, 1, buffer_ms, queue=queue), 0, "shared", shaper, access)
        shaper.run_ip_commands(
            f"link add link1 type veth peer name link1 netns {self.server.name}",
            "address add 198.18.1.2/24 dev link1", "address add 198.18.0.1/24 dev shared",
            "link set link1 up", "link set shared txqueuelen 4096 up", "route add default via 198.18.0.2")
        access.run_ip_commands("address add 198.18.0.2/24 dev shared", "link set shared txqueuelen 4096 up",
                               "route add default via 198.18.0.1")
        # With one segment per message, the filter queues and counts single packets, as a switch does.
        self.server.run_ip_commands(f"address add {SERVER_ADDRESS}/24 dev link1",
                                    "link set link1 gso_max_segs 1 up", "route add default via 198.18.1.2")
        for namespace in (shaper, access):
            namespace.start_process(["sysctl", "-q", "net.ipv4.ip_forward=1"]).wait()
        # Receive packet steering keeps the cost of forwarding and shaping off the server's thread.
        cpu_mask = sum(1 << cpu for cpu in os.sched_getaffinity(0))
        shaper.start_process(["sh", "-c", f"echo {cpu_mask & 0xFFFF_FFFF:x} > {STEERING_PATH}"]).wait()

    def _add_kernel_fifo(self, rate_mbps: float, buffer_ms: float) -> None:
        self._shaper.run_ip_commands(
            f"link add shared type veth peer name shared netns {self._link_namespace.name}")
        burst_bytes = max(3000, round(rate_mbps * 1e6 / 8 * BURST_S))
        self._run_tc_command(f"qdisc add dev shared root stab overhead {-ETHERNET_HEADER_BYTES} "
                             f"tbf rate {rate_mbps}mbit burst {burst_bytes} latency {buffer_ms}ms")

    def set_tcp_congestion_control(self, algorithm: str) -> None:
        self.server.run_ip_commands(f"route replace default via 198.18.1.2 congctl lock {algorithm}")

    def set_link_congestion_control(self, link_number: int, algorithm: str) -> None:
        """Applies to the connections to the clients of one access link."""
        self.server.run_ip_commands(
            f"route replace 198.18.{link_number}.0/24 via 198.18.1.2 congctl lock {algorithm}")

    def read_drop_ratio(self) -> float:
        [counters] = json.loads(self._run_tc_command("-s -j qdisc show dev shared"))
        return float(counters["drops"] / (counters["drops"] + counters["packets"]))

    def read_sent_bytes(self) -> int:
        """Returns the IP bytes that the server has sent, before any queue or loss."""
        [device] = json.loads(
            subprocess.check_output(["ip", "-n", self.server.name, "-s", "-j", "link", "show", "link1"]))
        counters = device["stats64"]["tx"]
        return int(counters["bytes"] - ETHERNET_HEADER_BYTES * counters["packets"])

    def _run_tc_command(self, command: str) -> bytes:
        return subprocess.check_output(["tc", "-n", self._shaper.name, *command.split()])
