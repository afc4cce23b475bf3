#!/usr/bin/env python3
"""Prints a part of the next target, a million consoles and three patches. See docs/release-run.md."""

import argparse

from fetch_case import format_document
from write_rehearsal import CORRECTNESS_CRITERIA, Rehearsal, Table, make_bottleneck, make_links
from write_release import (LIMIT_CRITERIA, REGIONS_PER_ZONE, ROUTERS_PER_REGION, ROUTERS_PER_ZONE,
                           ZIPF_EXPONENT, ZONE_COUNT, parse_factor)

PATCH_SIZES_BYTES = [15e9, 20e9, 25e9]
PORT_MBPS = 40_000
UPLINK_MBPS = 10_000
CONSOLES_PER_ROUTER = 1667
HOTSPOT_PERCENT = 57

# Half of the consoles arrive within 600 s.
ARRIVAL_END_S = 3600
ARRIVAL_SCALE_S = 900
FAULT_TIME_S = 1200
FAULT_DURATION_S = 1200
TIMEOUT_S = 30_000

# In `queue`, a port carries this much per console in the time of all arrivals. Real ports cost too much.
QUEUE_PORT_BYTES_PER_CONSOLE = 1e6
QUEUE_ARRIVAL_END_S = 600
QUEUE_SETTLE_S = 8


class NextTarget(Rehearsal):
    def __init__(self, port_mbps: float, sizes_bytes: list[int]) -> None:
        super().__init__(rate_factor=1)
        self.sizes_bytes = sizes_bytes
        self.link_classes["port"] = make_bottleneck(port_mbps)
        self.link_classes["backbone"] |= {"downlink_mbps": UPLINK_MBPS, "uplink_mbps": UPLINK_MBPS}
        self.link_classes["fibre"]["downlink_mbps"] = [25, 1000]
        self.link_classes["hotspot"]["metered"] = True

    def add_edge_group(self, name: str, parent_name: str, region_count: int, console_count: int,
                       arrival: Table) -> None:
        offset = sum(group["count"] for group in self.router_groups)
        self.add_routers(name, region_count * ROUTERS_PER_REGION, region_count=region_count,
                         egress_link_class="port", **({"zone": True} if region_count > 1 else {}))
        self.links.append(make_links(name, parent_name, "backbone", degree=2, offset=offset))
        interface: Table = {"router_group": name, "discovery": True}
        if region_count > 1:
            interface |= {"zipf_exponent": ZIPF_EXPONENT, "bootstrap_group": name}
        fibre = {"link_class": "fibre", **interface}
        hotspot = {"link_class": "hotspot", **interface, "same_region": True}
        dual_count = console_count * HOTSPOT_PERCENT // 100
        for kind, count, interfaces in (("dual", dual_count, [fibre, hotspot]),
                                        ("single", console_count - dual_count, [fibre])):
            self.client_groups.append({"name": f"{name}.{kind}", "count": count, "content": "patch",
                                       "arrival": arrival, "interfaces": interfaces})

    def format_part(self, name: str, seed: int, timeout_s: float, tables: Table) -> str:
        # The simulator has no disk tier without payload bytes, so the memory stands for both tiers.
        for group in self.router_groups:
            group["cache_mib"] = round(2 * sum(self.sizes_bytes) / 2**20)
        return format_document({
            "schema_version": 1, "name": f"next-target-{name}", "seed": seed,
            "run": {"cores": 32, "memory_gib": 128, "timeout_s": timeout_s},
            **self.get_network_tables(), "content": [{"name": "patch", "sizes_bytes": self.sizes_bytes}],
            "client_groups": self.client_groups, **tables})


def format_region(arguments: argparse.Namespace) -> str:
    """One region at its real rates. It loses half of its capacity at the peak."""
    factor = arguments.time_factor
    target = NextTarget(PORT_MBPS, [round(size_bytes * factor) for size_bytes in PATCH_SIZES_BYTES])
    arrival = {"process": "truncated_exponential", "end_s": ARRIVAL_END_S * factor,
               "scale_s": ARRIVAL_SCALE_S * factor}
    target.add_edge_group("edge", target.add_tiers(2), 1, ROUTERS_PER_REGION * arguments.consoles_per_router,
                          arrival)
    fault = {"at_s": FAULT_TIME_S * factor, "duration_s": FAULT_DURATION_S * factor, "group": "edge"}
    return target.format_part("region", arguments.seed, TIMEOUT_S * factor, {
        "faults": [{**fault, "action": "crash", "indices": [2]},
                   {**fault, "action": "set_rate", "indices": [1], "egress": True, "rate_multiplier": 0.5}],
        "criteria": CORRECTNESS_CRITERIA + LIMIT_CRITERIA})


def format_queue(arguments: argparse.Namespace) -> str:
    """All consoles connect, resolve the name and wait at small ports. The run ends before any fetch does."""
    arrival_end_s = QUEUE_ARRIVAL_END_S * arguments.time_factor
    port_mbps = 8e-6 * QUEUE_PORT_BYTES_PER_CONSOLE * arguments.consoles_per_router / arrival_end_s
    target = NextTarget(port_mbps, [round(size_bytes) for size_bytes in PATCH_SIZES_BYTES])
    parent_name = target.add_tiers(max(arguments.zones * ROUTERS_PER_ZONE // 9, 2))
    for index in range(arguments.zones):
        target.add_edge_group(f"zone{index}", parent_name, REGIONS_PER_ZONE,
                              ROUTERS_PER_ZONE * arguments.consoles_per_router, {"end_s": arrival_end_s})
    criteria = [entry for entry in CORRECTNESS_CRITERIA if entry["metric"] != "unexpected_result_count"]
    return target.format_part("queue", arguments.seed, arrival_end_s + QUEUE_SETTLE_S, {"criteria": criteria})


def parse_console_count(text: str) -> int:
    if not 2 <= int(text) <= 10_000:
        raise argparse.ArgumentTypeError(f"{text} is not from 2 to 10000")
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parts = parser.add_subparsers(required=True, metavar="PART")
    region = parts.add_parser("region", help=format_region.__doc__)
    queue = parts.add_parser("queue", help=format_queue.__doc__)
    for part, function, time_factor in ((region, format_region, 0.01), (queue, format_queue, 0.1)):
        part.set_defaults(function=function)
        part.add_argument("--consoles-per-router", type=parse_console_count, default=CONSOLES_PER_ROUTER)
        part.add_argument("--time-factor", type=parse_factor, default=time_factor,
                          help=f"multiplies all times, and the patches of a region; default: {time_factor}")
        part.add_argument("--seed", type=int, default=1)
    queue.add_argument("--zones", type=int, choices=range(1, ZONE_COUNT + 1), default=ZONE_COUNT, metavar="N",
                       help=f"the number of zones with {ROUTERS_PER_ZONE} edge routers each")
    arguments = parser.parse_args()
    print("# Written by bench/links/write_next_target.py.")
    print(arguments.function(arguments), end="")


if __name__ == "__main__":
    main()
