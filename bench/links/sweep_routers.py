#!/usr/bin/python3
"""Measures how consoles spread over routers whose egress they nearly fill, and prints a Markdown table."""

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

from fetch_case import BACKBONE, Report, format_document
from sweep_support import Row, add_scenario_directory_option, make_argument_parser, run_sweep

DEMAND_FRACTION = 0.9
SKEW_FACTOR = 10
FAULT_FRACTION = 0.1
ROUTER_INGRESS_MBPS = 2000  # Handshakes do not scale with --access-mbps.

FIGURES = {
    "p50 fair stretch": ("fair_stretch", "p50"),
    "p99 fair stretch": ("fair_stretch", "p99"),
    "remote bytes": ("remote_byte_ratio", "max"),
    "rank waste": ("non_innovative_ratio", "mean"),
    "send amplification": ("send_amplification", "max"),
    "failed fetches": ("unexpected_result_count", "max"),
}


# The routers that a console knows, and what differs by SKEW_FACTOR within a region.
LAYOUTS = {
    "alternates": "lists its whole region; the first entries are skewed",
    "short-lists": "lists three routers; the first entries are skewed",
    "discovery": "knows two bootstrap routers",
    "unequal-routers": "knows two bootstrap routers; the egress rates are skewed",
}
CASES = [layout + suffix for suffix in ("", "-faults") for layout in LAYOUTS]


@dataclass(frozen=True)
class Launch:
    """All consoles fetch at the same time, and their links add up to DEMAND_FRACTION of the mean egress."""

    region_count: int
    routers_per_region: int
    consoles_per_router: float
    access_mbps: float
    duration_s: float
    arrival_span_s: float
    layout: str = "discovery"
    has_faults: bool = False
    seed: int = 1

    @property
    def router_count(self) -> int:
        return self.region_count * self.routers_per_region

    @property
    def has_discovery(self) -> bool:
        return self.layout in ("discovery", "unequal-routers")

    @property
    def edge_groups(self) -> list[str]:
        """`zipf_exponent` skews a whole group, so each region with listed routers is a group."""
        return ["edge"] if self.has_discovery else [f"edge{index}" for index in range(self.region_count)]

    def make_faults(self) -> Iterator[dict[str, Any]]:
        count = max(1, round(FAULT_FRACTION * self.router_count))
        slowdown = {"action": "set_rate", "rate_multiplier": 0.1, "egress": True}
        for order, index in enumerate(random.Random(self.seed).sample(range(self.router_count), 2 * count)):
            group_index, router_index = divmod(index, self.router_count // len(self.edge_groups))
            yield {"at_s": self.arrival_span_s + self.duration_s / 10, "group": self.edge_groups[group_index],
                   "indices": [router_index], **({"action": "crash"} if order < count else slowdown)}

    def make_interface(self, group: str) -> dict[str, Any]:
        interface = {"link_class": "access", "router_group": group}
        if self.has_discovery:
            return interface | {"discovery": True}
        return interface | {"router_count": 3 if self.layout == "short-lists" else self.routers_per_region,
                            "zipf_exponent": math.log(SKEW_FACTOR, self.routers_per_region)}

    def make_link_classes(self) -> dict[str, Any]:
        mean_mbps = self.consoles_per_router * self.access_mbps / DEMAND_FRACTION
        # This log-uniform range has the same mean.
        min_mbps = mean_mbps * math.log(SKEW_FACTOR) / (SKEW_FACTOR - 1)
        egress_mbps = [min_mbps, SKEW_FACTOR * min_mbps] if self.layout == "unequal-routers" else mean_mbps
        return {"backbone": BACKBONE,
                "egress": {"downlink_mbps": egress_mbps, "uplink_mbps": ROUTER_INGRESS_MBPS, "rtt_ms": 2,
                           "buffer_ms": 50},
                "access": {"downlink_mbps": self.access_mbps, "uplink_mbps": max(1, self.access_mbps / 5),
                           "rtt_ms": [10, 40], "buffer_ms": 50, "loss_rate": [0.01, 0.08]}}

    def format_scenario(self) -> str:
        group_size = self.router_count // len(self.edge_groups)
        uplinks = [("core", "origin"), *((group, "core") for group in self.edge_groups)]
        return format_document({
            "schema_version": 1,
            "name": f"routers-{self.layout}",
            "seed": self.seed,
            "run": {"cores": 4, "timeout_s": 10 * self.duration_s},
            "link_classes": self.make_link_classes(),
            "node_groups": [{"name": "origin", "role": "origin", "count": 2},
                            {"name": "core", "role": "router", "count": max(2, self.router_count // 11)},
                            *({"name": group, "role": "router", "count": group_size,
                               "region_count": group_size // self.routers_per_region,
                               "egress_link_class": "egress"} for group in self.edge_groups)],
            "links": [{"downstream": downstream, "upstream": upstream, "link_class": "backbone", "degree": 2}
                      for downstream, upstream in uplinks],
            "content": [{"name": "patch", "size_bytes": int(self.access_mbps * 125e3 * self.duration_s)}],
            "client_groups": [{"name": f"{group}-console",
                               "count": round(self.consoles_per_router * group_size),
                               "content": "patch", "interfaces": [self.make_interface(group)],
                               "arrival": {"end_s": self.arrival_span_s}} for group in self.edge_groups],
            "faults": list(self.make_faults()) if self.has_faults else [],
        })

    def format_case(self, case: str, seed: int) -> str:
        layout = case.removesuffix("-faults")
        return replace(self, layout=layout, has_faults=layout != case, seed=seed).format_scenario()


def summarize_reports(reports: list[Report]) -> Row:
    """Returns the range of each figure over the seeds."""
    row = {}
    for name, (metric, statistic) in FIGURES.items():
        values = [float(report["metrics"].get(metric, {}).get(statistic, 0)) for report in reports]
        row[name] = " to ".join(dict.fromkeys([f"{min(values):.4f}", f"{max(values):.4f}"]))
    return row


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=3)
    parser.add_argument("--cases", nargs="+", default=CASES, choices=CASES,
                        help="; ".join(f"{layout}: a console {text}" for layout, text in LAYOUTS.items()))
    parser.add_argument("--regions", type=int, default=2)
    parser.add_argument("--routers-per-region", type=int, default=10)
    parser.add_argument("--consoles-per-router", type=float, default=20)
    parser.add_argument("--access-mbps", type=float, default=10)
    parser.add_argument("--duration", type=float, default=30, help="seconds of content at the access rate")
    parser.add_argument("--arrival-span", type=float, default=10, help="seconds in which all consoles start")
    add_scenario_directory_option(parser)
    arguments = parser.parse_args()
    launch = Launch(arguments.regions, arguments.routers_per_region, arguments.consoles_per_router,
                    arguments.access_mbps, arguments.duration, arguments.arrival_span)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    scenarios = {case: [launch.format_case(case, seed) for seed in seeds] for case in arguments.cases}
    run_sweep(arguments, scenarios, summarize_reports)


if __name__ == "__main__":
    main()
