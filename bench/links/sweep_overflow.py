#!/usr/bin/python3
"""Measures how consoles use the ports of other regions, and prints a Markdown table."""

import random
from dataclasses import dataclass
from statistics import fmean
from typing import Any

from fetch_case import BACKBONE, Link, Report, format_document
from sweep_support import Row, add_scenario_directory_option, make_argument_parser, run_sweep

CASES = {
    "hot-region": "one region has ten times the crowd that its ports can serve, and the others are idle",
    "skewed": "all regions are full, and one has ten times the crowd of each other",
    "half-down": "half of all routers crash at the peak",
    "half-restart": "the same, and they restart with cold caches",
    "unequal-ports": "like hot-region, with ports whose rates differ by up to ten times",
    "balanced": "all regions have three times the crowd that they can serve",
    "room": "no port is full",
    "shared-links": "no port is full, but the aggregation links are",
}

FIGURES = {
    "last / pooled limit": "last_finish_ratio",
    "mean / ordered limit": "ordered_mean_ratio",
    "worst pooled stretch": "pooled_stretch",
    "remote bytes": "remote_byte_ratio",
    "send amplification": "send_amplification",
    "failed fetches": "unexpected_result_count",
}

# Puts all consoles of a group into the first region.
FIRST_REGION_KEYS = {"zipf_exponent": 100}


@dataclass(frozen=True)
class Release:
    """The seed chooses the shape of the network, too."""

    case: str
    seed: int
    access_mbps: float
    duration_s: float
    console_count: int

    def format_scenario(self) -> str:
        sampler = random.Random(f"{self.case} {self.seed}")
        is_hot = self.case in ("hot-region", "unequal-ports")
        region_count, region_size = sampler.choice([(12, 1), (6, 1), (4, 2), (6, 2)] if is_hot else
                                                   [(2, 2), (3, 2), (2, 3), (4, 1)])
        router_count = region_count * region_size
        # The consoles' links add up to this multiple of all ports.
        load = {"hot-region": 10 / region_count, "unequal-ports": 10 / region_count, "skewed": 3,
                "balanced": 3, "room": 0.4, "shared-links": 0.6}.get(self.case, 2)
        port_mbps = self.console_count * self.access_mbps / load / router_count
        port_rate = [port_mbps / 4, port_mbps * 2.5] if self.case == "unequal-ports" else [port_mbps] * 2
        hot_count = self.console_count if is_hot else 0
        if self.case == "skewed":
            hot_count = self.console_count * 9 // (region_count + 9)
        interfaces = self.make_interfaces(has_hotspot=sampler.random() < 0.5)
        sizes = sampler.choice([[1.0], [0.75, 1, 1.25]])
        arrival_span_s = self.duration_s * sampler.choice([0.1, 0.5, 1])
        groups = {"hot": (hot_count, [interfaces[0] | FIRST_REGION_KEYS, *interfaces[1:]]),
                  "console": (self.console_count - hot_count, interfaces)}
        fault = {"action": "crash", "group": "edge", "at_s": arrival_span_s + self.duration_s / 4,
                 "indices": sorted(sampler.sample(range(router_count), router_count // 2))}
        return format_document({
            "schema_version": 1,
            "name": self.case,
            "seed": self.seed,
            "run": {"cores": 4, "timeout_s": 20 * self.duration_s},
            "link_classes": self.make_link_classes(port_rate),
            "node_groups": [{"name": "origin", "role": "origin", "count": 2},
                            {"name": "core", "role": "router", "count": 2},
                            {"name": "edge", "role": "router", "count": router_count,
                             "region_count": region_count, "egress_link_class": "port"}],
            "links": [{"downstream": downstream, "upstream": upstream, "link_class": "backbone", "degree": 2}
                      for downstream, upstream in [("core", "origin"), ("edge", "core")]],
            "content": [{"name": "patch", "sizes_bytes": [
                int(size * self.access_mbps * 125e3 * self.duration_s) for size in sizes]}],
            "client_groups": [{"name": name, "count": count, "content": "patch", "interfaces": links,
                               "arrival": {"end_s": arrival_span_s}}
                              for name, (count, links) in groups.items() if count > 0],
            "faults": {"half-down": [fault],
                       "half-restart": [fault | {"duration_s": self.duration_s}]}.get(self.case, []),
        })

    def make_interfaces(self, has_hotspot: bool) -> list[dict[str, Any]]:
        fibre = {"link_class": "fibre", "router_group": "edge", "discovery": True}
        hotspot = fibre | {"link_class": "hotspot", "same_region": True}
        if self.case == "shared-links":
            return [fibre | {"shared_link_class": "aggregation", "clients_per_shared_link": 6}]
        return [fibre, hotspot] if has_hotspot else [fibre]

    def make_link_classes(self, port_rate: list[float]) -> dict[str, Link]:
        access = {"uplink_mbps": max(1, self.access_mbps / 5), "loss_rate": [0.01, 0.08], "nat": True}
        return {"backbone": BACKBONE,
                "port": {"downlink_mbps": port_rate, "uplink_mbps": 2000, "rtt_ms": 1, "buffer_ms": 20},
                "aggregation": {"downlink_mbps": 2 * self.access_mbps, "uplink_mbps": 2000, "rtt_ms": 1,
                                "buffer_ms": 30},
                "fibre": access | {"downlink_mbps": [0.7 * self.access_mbps, 1.4 * self.access_mbps],
                                   "rtt_ms": [10, 40]},
                "hotspot": access | {"downlink_mbps": [0.1 * self.access_mbps, 0.3 * self.access_mbps],
                                     "rtt_ms": [40, 90], "jitter_ms": 5, "buffer_ms": 200, "metered": True}}


def compute_figures(report: Report) -> dict[str, float]:
    return {name: float(report["metrics"].get(metric, {}).get("max", 0)) for name, metric in FIGURES.items()}


def summarize_reports(reports: list[Report]) -> Row:
    """Returns the mean and the maximum of each figure over the seeds."""
    figures = [compute_figures(report) for report in reports]
    columns = {name: [figure[name] for figure in figures] for name in figures[0]}
    return {name: f"{fmean(values):.3f} / {max(values):.3f}" for name, values in columns.items()}


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=4)
    parser.add_argument("--cases", nargs="+", default=list(CASES), choices=CASES,
                        help="; ".join(f"{name}: {text}" for name, text in CASES.items()))
    parser.add_argument("--consoles", type=int, default=80)
    parser.add_argument("--access-mbps", type=float, default=8)
    parser.add_argument("--duration", type=float, default=20, help="seconds of content at the access rate")
    add_scenario_directory_option(parser)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    scenarios = {case: [Release(case, seed, arguments.access_mbps, arguments.duration,
                                arguments.consoles).format_scenario() for seed in seeds]
                 for case in arguments.cases}
    run_sweep(arguments, scenarios, summarize_reports)


if __name__ == "__main__":
    main()
