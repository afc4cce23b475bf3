#!/usr/bin/env python3
"""Prints the scenario of a contended release. docs/rehearsal.md describes it."""

import argparse
import random
from dataclasses import dataclass
from typing import Any

from fetch_case import Link, format_document

Table = dict[str, Any]

# Rates and sizes are those of the real release. --rate-factor multiplies both, and TIME_FACTOR the sizes.
PATCH_BYTES = 6e9
TIME_FACTOR = 0.045  # The shortest fair times are then just over 20 s.
TITLE_COUNT = 20

# Fair times ignore headers, whose backlog accumulates while a port is full. With arrivals over 100 s, that
# alone gives a p99 fair_stretch of 1.25 (journal/cluster-runs.md).
ARRIVAL_DURATION_S = 20
FAULT_TIME_S = 18
TIMEOUT_S = 140

# With these capacities, the access links of the active consoles add up to twice the capacity at the peak.
PORT_MBPS_PER_CONSOLE = 37
AGGREGATION_MBPS = 850
CONSOLES_PER_AGGREGATION_LINK = 25

CONSOLES_PER_MACHINE = 400
CORES_PER_MACHINE = 8
EDGES_PER_BACKBONE_ROUTER = 9
MAX_CORE_ROUTER_COUNT = 10

CORRECTNESS_CRITERIA = [
    {"metric": f"{name}_count", "max": 0}
    for name in ("corrupt_output", "partial_output", "unexpected_result", "unscheduled_exit")]


@dataclass(frozen=True)
class RegionKind:
    name: str
    count: int  # At full size.
    router_count: int
    console_count: float  # The mean over the regions.
    cached_patch_count: float = 16
    has_thin_uplinks: bool = False


REGION_KINDS = [RegionKind("metro", 180, 2, 400),
                RegionKind("town", 30, 2, 680 / 3),
                # A router needs about 1 MiB per console, which does not scale. The regions are small.
                RegionKind("small_cache", 20, 4, 40, cached_patch_count=0.75),
                RegionKind("thin_uplink", 10, 4, 40, has_thin_uplinks=True)]


@dataclass(frozen=True)
class ConsoleKind:
    name: str
    percent: int  # Of the consoles that fetch the patch.
    link_classes: tuple[str, ...]
    content: str = "patch"
    first_arrival_s: float = 0


CABLE = ConsoleKind("cable", 25, ("cable",))
CONSOLE_KINDS = [ConsoleKind("dual", 52, ("fibre", "hotspot")),
                 # While the ports are not yet full, these would need less than 20 s.
                 ConsoleKind("fast", 5, ("fast_fibre",), first_arrival_s=ARRIVAL_DURATION_S / 2),
                 ConsoleKind("policed", 5, ("fibre", "policed_hotspot")),
                 CABLE,
                 ConsoleKind("dsl", 10, ("dsl",)),
                 ConsoleKind("tcp", 3, ("fibre_without_udp",)),
                 ConsoleKind("background", 5, ("cable",), content="title")]


def make_link_classes(rate_factor: float) -> dict[str, Link]:
    access = {"rtt_ms": [10, 40], "loss_rate": [0.01, 0.08], "nat": True}
    fibre = {"downlink_mbps": [50, 100], "uplink_mbps": 20, **access}
    hotspot = {"downlink_mbps": [10, 30], "uplink_mbps": 5, **access, "rtt_ms": [40, 90], "jitter_ms": 5,
               "buffer_ms": 200, "loss_model": "gilbert", "mean_burst_packets": 4, "mtu_bytes": 1280}
    backbone = {"rtt_ms": 20, "loss_rate": 0.001}
    classes: dict[str, Link] = {
        "backbone": {"downlink_mbps": 2000, "uplink_mbps": 2000, **backbone},
        "thin_uplink": {"downlink_mbps": 100, "uplink_mbps": 100, **backbone},
        "peering": {"downlink_mbps": 10_000, "uplink_mbps": 10_000, "rtt_ms": 4},
        "aggregation": make_bottleneck(AGGREGATION_MBPS),
        "fibre": fibre,
        "fast_fibre": {**fibre, "downlink_mbps": [130, 300]},
        "fibre_without_udp": {**fibre, "udp": "blocked"},
        "cable": {"downlink_mbps": [40, 130], "uplink_mbps": 10, **access},
        "dsl": {"downlink_mbps": [30, 50], "uplink_mbps": 10, **access},
        "hotspot": hotspot,
        "policed_hotspot": {**hotspot, "downlink_mbps": 100, "policer_mbps": [10, 30]}}
    return {name: {key: scale_rate(value, rate_factor) if key.endswith("_mbps") else value
                   for key, value in link.items()} for name, link in classes.items()}


def scale_rate(rate_mbps: Any, factor: float) -> Any:
    if isinstance(rate_mbps, list):
        return [scale_rate(limit_mbps, factor) for limit_mbps in rate_mbps]
    return round(rate_mbps * factor, 3)


def make_bottleneck(rate_mbps: float) -> Link:
    return {"downlink_mbps": round(rate_mbps, 3), "uplink_mbps": round(rate_mbps, 3), "rtt_ms": 2}


def make_links(downstream: str, upstream: str, link_class: str, **keys: Any) -> Table:
    return {"downstream": downstream, "upstream": upstream, "link_class": link_class, **keys}


class Rehearsal:
    def __init__(self, rate_factor: float) -> None:
        self.rate_factor = rate_factor
        self.patch_bytes = round(PATCH_BYTES * rate_factor * TIME_FACTOR)
        self.link_classes = make_link_classes(rate_factor)
        self.router_groups: list[Table] = []
        self.links: list[Table] = []
        self.client_groups: list[Table] = []

    def add_routers(self, name: str, count: int, **keys: Any) -> None:
        self.router_groups.append({"name": name, "role": "router", "count": count, **keys})

    def add_tiers(self, tier_router_count: int) -> str:
        """Returns the name of the group to which edge routers connect."""
        parent_name = "core"
        if tier_router_count < 2 * MAX_CORE_ROUTER_COUNT:
            self.add_routers("core", tier_router_count)
        else:
            parent_name = "regional"
            self.add_routers("core", MAX_CORE_ROUTER_COUNT)
            self.add_routers("regional", tier_router_count - MAX_CORE_ROUTER_COUNT)
            self.links.append(make_links("regional", "core", "backbone", degree=2))
        self.links.append(make_links("core", "origin", "backbone", degree=3))
        return parent_name

    def add_backbone(self, router_count: int) -> str:
        """Adds the tiers and the bootstrap routers, and returns the result of add_tiers()."""
        # The emulator needs a socket for each console that a bootstrap router redirects.
        bootstrap_router_count = max(router_count // 3, 2)
        parent_name = self.add_tiers(max(router_count - bootstrap_router_count, 2))
        self.add_routers("bootstrap", bootstrap_router_count, region_count=1)
        self.links.append(make_links("bootstrap", "core", "backbone", degree=2))
        return parent_name

    def add_regions(self, kind: RegionKind, region_count: int, console_count: float,
                    parent_name: str) -> None:
        """Each region gets `console_count` consoles on average."""
        factor = self.rate_factor * console_count / kind.router_count
        self.link_classes[f"{kind.name}_port"] = make_bottleneck(PORT_MBPS_PER_CONSOLE * factor)
        self.add_routers(kind.name, region_count * kind.router_count, region_count=region_count,
                         cache_mib=round(kind.cached_patch_count * self.patch_bytes / 2**20),
                         egress_link_class=f"{kind.name}_port")
        self.links.append(make_links(kind.name, parent_name, "thin_uplink") if kind.has_thin_uplinks
                          else make_links(kind.name, parent_name, "backbone", degree=2))
        if kind.has_thin_uplinks or kind.cached_patch_count < 1:
            self.links.append(make_links(kind.name, kind.name, "peering", offset=1, same_region=True))
        for console in CONSOLE_KINDS:
            self.add_consoles(kind.name, console, region_count * console_count,
                              {"start_s": console.first_arrival_s, "end_s": ARRIVAL_DURATION_S},
                              bootstrap_group="bootstrap")

    def add_consoles(self, router_group: str, console: ConsoleKind, total_count: float, arrival: Table,
                     **interface_keys: Any) -> None:
        """Adds the part of `total_count` consoles that is of one kind."""
        interface: Table = {"router_group": router_group, "discovery": True, **interface_keys}
        if console == CABLE:
            interface |= {"shared_link_class": "aggregation",
                          "clients_per_shared_link": CONSOLES_PER_AGGREGATION_LINK}
        self.client_groups.append({
            "name": f"{router_group}.{console.name}",
            "count": max(round(total_count * console.percent / 100), 1),
            "content": console.content, "arrival": arrival,
            "interfaces": [{"link_class": name, **interface, **({"same_region": True} if index else {})}
                           for index, name in enumerate(console.link_classes)]})

    def sample_routers(self, seed: int) -> list[tuple[str, int]]:
        """Returns a fifth of the routers, with at most one of each region.

        The testbed has no links from consoles to the other regions, which would replace a failed one."""
        routers = [(group, index) for group in self.router_groups for index in range(group["count"])]
        random.Random(seed).shuffle(routers)
        targets: dict[tuple[str, int], tuple[str, int]] = {}  # By region.
        for group, index in routers:
            region_index = index * group.get("region_count", group["count"]) // group["count"]
            targets.setdefault((group["name"], region_index), (group["name"], index))
        return list(targets.values())[:2 * round(len(routers) / 10)]

    def list_faults(self, seed: int) -> list[Table]:
        routers = self.sample_routers(seed)
        faults: list[Table] = [
            {"action": "power_loss", "group": "origin", "indices": [0, 1], "duration_s": 10}]
        for group in self.router_groups:
            crash: Table = {"action": "crash", "duration_s": 10}
            slowdown: Table = {"action": "set_rate", "rate_multiplier": 0.1, "duration_s": 30,
                               "egress": "egress_link_class" in group}
            for fault, targets in ((crash, routers[::2]), (slowdown, routers[1::2])):
                if indices := sorted(index for name, index in targets if name == group["name"]):
                    faults.append({**fault, "group": group["name"], "indices": indices})
        group = next(group for group in self.router_groups if "egress_link_class" in group)
        faults.append({"action": "partition", "group": group["name"], "with_clients": True, "duration_s": 10,
                       "indices": list(range(group["count"] // group["region_count"]))})
        return [{"at_s": FAULT_TIME_S, **fault} for fault in faults]

    def get_network_tables(self) -> Table:
        return {"link_classes": self.link_classes,
                "node_groups": [{"name": "origin", "role": "origin", "count": 4}, *self.router_groups],
                "links": self.links}

    def format_scenario(self, seed: int) -> str:
        console_count = sum(group["count"] for group in self.client_groups if group["content"] == "patch")
        router_count = sum(group["count"] for group in self.router_groups)
        core_count = CORES_PER_MACHINE * max(round(1.05 * console_count / CONSOLES_PER_MACHINE), 1)
        return format_document({
            "schema_version": 1,
            "name": f"rehearsal-{console_count}",
            "description": f"{console_count:,} consoles fetch {self.patch_bytes / 1e6:g} MB through "
                           f"{router_count} routers at {self.rate_factor:g} times the rates of the release.",
            "seed": seed,
            "run": {"environment": "cluster" if core_count > CORES_PER_MACHINE else "single_host",
                    "cores": core_count, "memory_gib": 4 * core_count, "timeout_s": TIMEOUT_S},
            **self.get_network_tables(),
            "content": [{"name": "patch", "size_bytes": self.patch_bytes},
                        {"name": "title", "count": TITLE_COUNT, "zipf_exponent": 1,
                         "size_bytes": [self.patch_bytes * 2 // 3, self.patch_bytes]}],
            "client_groups": self.client_groups,
            "faults": self.list_faults(seed),
            "criteria": [
                *CORRECTNESS_CRITERIA,
                {"metric": "fair_stretch", "statistic": "p50", "max": 1.1},
                {"metric": "fair_stretch", "statistic": "p99", "max": 1.25},
                {"metric": "non_innovative_ratio", "statistic": "mean", "max": 0.005},
                {"metric": "recovery_time_s", "statistic": "p99", "max": 1}]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    size = parser.add_mutually_exclusive_group(required=True)
    size.add_argument("--percent", type=int, choices=range(10, 101, 10), help="the share of the regions")
    size.add_argument("--regions", nargs="+", choices=[kind.name for kind in REGION_KINDS],
                      help="the kind of each region")
    parser.add_argument("--rate-factor", type=float, default=0.04, help="multiplies all rates and sizes")
    parser.add_argument("--console-factor", type=float, default=1,
                        help="multiplies the consoles and the shared capacity of each region")
    parser.add_argument("--seed", type=int, default=1, help="also selects the routers that fail")
    arguments = parser.parse_args()

    region_counts = {kind: arguments.regions.count(kind.name) if arguments.regions
                     else kind.count * arguments.percent // 100 for kind in REGION_KINDS}
    rehearsal = Rehearsal(arguments.rate_factor)
    edge_count = sum(kind.router_count * count for kind, count in region_counts.items())
    parent_name = rehearsal.add_backbone(edge_count // EDGES_PER_BACKBONE_ROUTER)
    for kind, count in region_counts.items():
        if count > 0:
            rehearsal.add_regions(kind, count, kind.console_count * arguments.console_factor, parent_name)
    print("# Written by bench/links/write_rehearsal.py.")
    print(rehearsal.format_scenario(arguments.seed), end="")


if __name__ == "__main__":
    main()
