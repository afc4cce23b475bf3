"""A scenario of edge routers and groups of consoles, from which the suites of sweep_sharing.py are built."""

from dataclasses import dataclass, field
from typing import Any

from fetch_case import Link, format_document
from link_classes import LinkSampler

BACKBONE: Link = {"downlink_mbps": 40_000, "uplink_mbps": 40_000, "rtt_ms": 10, "buffer_ms": 20}
MAX_CLOCK_OFFSET_MS = 5000
BYTES_PER_MEGABIT = 125_000

Interface = dict[str, Any]
Fault = dict[str, Any]


@dataclass(frozen=True)
class Limits:
    console_count: int
    total_mbps: float


@dataclass
class Group:
    """`rate_mbps` estimates the goodput of one console. A console counts in each of `classes`."""

    name: str
    count: int
    rate_mbps: float
    interfaces: list[Interface]
    classes: set[str]
    duration_s: float = 0


@dataclass
class Population:
    name: str
    seed: int
    sampler: LinkSampler
    router_count: int
    arrival_span_s: float
    duration_s: float = 30
    timeout_s: float = 300
    has_clock_errors: bool = True
    link_classes: dict[str, Link] = field(default_factory=lambda: {"backbone": BACKBONE})
    groups: list[Group] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    @property
    def console_count(self) -> int:
        return sum(group.count for group in self.groups)

    @property
    def total_mbps(self) -> float:
        return sum(group.count * group.rate_mbps for group in self.groups)

    def add_link_class(self, kind: str, link: Link) -> str:
        name = f"{kind}{len(self.link_classes)}"
        self.link_classes[name] = link
        return name

    def add_group(self, count: int, rate_mbps: float, interfaces: list[Interface], *classes: str) -> Group:
        group = Group(f"{classes[0]}{len(self.groups)}", count, rate_mbps, interfaces, set(classes))
        self.groups.append(group)
        return group

    def set_port(self, rate_mbps: float, **keys: Any) -> None:
        self.link_classes["port"] = make_bottleneck(self.sampler, rate_mbps) | keys

    def add_fault(self, action: str, at_s: float, group: str = "edge", **keys: Any) -> None:
        self.faults.append({"action": action, "at_s": round(at_s, 3), "group": group, **keys})

    def get_size_bytes(self, group: Group) -> int:
        return int(group.rate_mbps * BYTES_PER_MEGABIT * (group.duration_s or self.duration_s))

    def list_clock_steps(self) -> list[Fault]:
        """Steps the clock of every second router. The other samples do not depend on these."""
        random = LinkSampler(f"clocks {self.seed}").random
        return [{"action": "step_clock", "group": "edge", "indices": [index],
                 "at_s": round(random.uniform(2, self.duration_s), 3),
                 "step_ms": round(random.uniform(-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS), 1)}
                for index in range(0, self.router_count, 2)]

    def describe_groups(self) -> str:
        groups = ", ".join(f"{group.count} {group.name} at {group.rate_mbps:.3g}" for group in self.groups)
        port = self.link_classes.get("port")
        actions = sorted({fault["action"] for fault in self.faults})
        return (f"{self.router_count} routers" + (f" of {port['downlink_mbps']:.0f} Mbit/s" if port else "")
                + f"; {groups} Mbit/s" + (f"; {', '.join(actions)}" if actions else ""))

    def format_scenario(self) -> str:
        edge: dict[str, Any] = {"name": "edge", "role": "router", "count": self.router_count,
                                "cache_mib": 8192}
        if "port" in self.link_classes:
            edge["egress_link_class"] = "port"
        if self.has_clock_errors:
            edge["clock_offset_ms"] = [-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS]
        return format_document({
            "schema_version": 1,
            "name": self.name,
            "description": self.describe_groups(),
            "seed": self.seed,
            "run": {"cores": 8, "memory_gib": 32, "timeout_s": self.timeout_s},
            "link_classes": self.link_classes,
            "node_groups": [{"name": "origin", "role": "origin", "count": 1}, edge],
            "links": [{"downstream": "edge", "upstream": "origin", "link_class": "backbone"}],
            "content": [{"name": group.name, "size_bytes": self.get_size_bytes(group)}
                        for group in self.groups],
            "client_groups": [
                {"name": group.name, "count": group.count, "content": group.name,
                 "arrival": {"end_s": self.arrival_span_s}, "interfaces": group.interfaces}
                for group in self.groups],
            "faults": self.faults + (self.list_clock_steps() if self.has_clock_errors else []),
        })


def make_range(value: float, factor: float) -> list[float]:
    return [round(value / factor, 4), round(value * factor, 4)]


def make_access(sampler: LinkSampler, rate_mbps: float, **keys: Any) -> Link:
    """Returns a class of private links around `rate_mbps`, with 1 to 8% loss."""
    rtt_ms = sampler.sample_range(12, 70 if rate_mbps < 200 else 20)
    link: Link = {"downlink_mbps": make_range(rate_mbps, 1.2),
                  "uplink_mbps": round(max(rate_mbps / 5, 0.2), 3), "rtt_ms": make_range(rtt_ms, 1.8),
                  "buffer_ms": sampler.sample_range(20, 200), "loss_rate": [0.01, 0.08]}
    if sampler.random.random() < 0.3:
        link |= {"loss_model": "gilbert", "mean_burst_packets": [1.5, 4]}
    if sampler.random.random() < 0.3:
        link["jitter_ms"] = [0.5, 8]
    return link | keys


def make_bottleneck(sampler: LinkSampler, rate_mbps: float, **keys: Any) -> Link:
    return {"downlink_mbps": round(rate_mbps, 3), "uplink_mbps": round(rate_mbps, 3), "rtt_ms": 2,
            "buffer_ms": sampler.sample_range(20, 150)} | keys


def make_interface(link_class: str, router_count: int = 1) -> Interface:
    interface: Interface = {"link_class": link_class, "router_group": "edge"}
    return interface | ({"router_count": router_count} if router_count > 1 else {})


def share_link(link_class: str, console_count: int) -> Interface:
    """Returns the keys with which interfaces of any group and any router fill links of `link_class`."""
    return {"shared_link_class": link_class, "clients_per_shared_link": console_count,
            "shared_across_routers": True, "shared_across_groups": True}
