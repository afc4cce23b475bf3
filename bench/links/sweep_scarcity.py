#!/usr/bin/python3
"""Runs crowds behind routers with small caches and thin uplinks, and compares them with the fair schedule of
scarcity_limit.py. Run scripts/build first."""

import math
import statistics
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from fetch_case import BACKBONE, Report, format_document
from scarcity_limit import Console, Site, schedule_consoles
from sweep_support import Row, add_scenario_directory_option, make_argument_parser, run_sweep

HEADER_FACTOR = 1.0425
RESTART_DURATION_S = 1


@dataclass(frozen=True)
class Crowd:
    """By default, three releases and a cache of a third of them, at 1% of the real sizes."""

    uplink_mbps: float
    port_mbps: float = 900
    cache_mb: int = 200
    router_count: int = 1  # Each has an uplink, a port and a cache, and each console lists all of them.
    sizes_mb: tuple[int, ...] = (150, 200, 250)
    console_count: int = 48
    link_mbps: tuple[float, float] = (25, 300)
    arrival_end_s: float = 60
    restart_s: float = 0

    def scale_sizes(self, factor: float) -> "Crowd":
        """Returns the crowd with the same rates, and with sizes and times multiplied by `factor`."""
        return replace(self, cache_mb=round(factor * self.cache_mb),
                       sizes_mb=tuple(round(factor * size) for size in self.sizes_mb),
                       arrival_end_s=factor * self.arrival_end_s, restart_s=factor * self.restart_s)


THIN_UPLINKS = Crowd(uplink_mbps=25, port_mbps=10000, cache_mb=1000, router_count=4, sizes_mb=(300,),
                     console_count=8, link_mbps=(20, 150), arrival_end_s=1)
CROWDS = {
    "full-port": Crowd(uplink_mbps=600),
    "full-port-and-uplink": Crowd(uplink_mbps=300),
    "full-uplink": Crowd(uplink_mbps=150),
    "idle-port": Crowd(uplink_mbps=300, port_mbps=10000),
    "flash-crowd": Crowd(uplink_mbps=300, arrival_end_s=5),
    "cold-restart": Crowd(uplink_mbps=300, restart_s=40),
    "large-crowd": Crowd(uplink_mbps=600, port_mbps=4500, console_count=240),
    "two-routers": Crowd(uplink_mbps=150, port_mbps=450, cache_mb=100, router_count=2),
    "thin-uplinks": THIN_UPLINKS,
    "thin-uplinks-late": replace(THIN_UPLINKS, arrival_end_s=20),
    "small-site-caches": replace(THIN_UPLINKS, uplink_mbps=200, cache_mb=100, console_count=16,
                                 arrival_end_s=60),
}


def format_scenario(crowds: dict[str, Crowd], name: str, seed: int, service: str, content_format: str) -> str:
    crowd = crowds[name]

    def make_link(rate_mbps: float, **keys: Any) -> dict[str, Any]:
        return {"downlink_mbps": rate_mbps, "uplink_mbps": rate_mbps, **keys}

    restart = {"action": "crash", "group": "edge", "at_s": crowd.restart_s, "duration_s": RESTART_DURATION_S}
    return format_document({
        "schema_version": 1, "name": name, "seed": seed,
        "run": {"cores": 4, "timeout_s": 100_000, "service": service},
        "link_classes": {
            "backbone": BACKBONE,
            "uplink": make_link(crowd.uplink_mbps, rtt_ms=20, loss_rate=0.001),
            "port": make_link(crowd.port_mbps, rtt_ms=1, buffer_ms=30),
            "access": {"downlink_mbps": list(crowd.link_mbps), "uplink_mbps": 20, "rtt_ms": [10, 40],
                       "loss_rate": [0.01, 0.08]}},
        "node_groups": [
            {"name": "origin", "role": "origin", "count": 2},
            {"name": "core", "role": "router", "count": 1, "cache_mib": sum(crowd.sizes_mb)},
            {"name": "edge", "role": "router", "count": crowd.router_count, "region_count": 1,
             "cache_mib": math.ceil(crowd.cache_mb * 1e6 / 2**20), "egress_link_class": "port"}],
        "links": [{"downstream": "core", "upstream": "origin", "link_class": "backbone", "degree": 2},
                  {"downstream": "edge", "upstream": "core", "link_class": "uplink"}],
        "content": [{"name": "patch", "sizes_bytes": [size * 10**6 for size in crowd.sizes_mb],
                     "format": content_format}],
        "client_groups": [{
            "name": "console", "count": crowd.console_count, "content": "patch",
            "arrival": {"start_s": 0, "end_s": crowd.arrival_end_s},
            "interfaces": [{"link_class": "access", "router_group": "edge",
                            "router_count": crowd.router_count}]}],
        "faults": [restart] if crowd.restart_s else [],
    })


def compute_limits(crowd: Crowd, report: Report) -> list[float]:
    """Returns the fair time of each client."""
    bytes_per_mbit = 1e6 / 8 / HEADER_FACTOR
    consoles = []
    for client in report["clients"]:
        link = client["interfaces"][0]
        consoles.append(Console(client["object"], client["size_bytes"], client["arrival_s"],
                                link["capacity_mbps"] * bytes_per_mbit, 1 / (1 - link["loss_rate"])))
    outage = (crowd.restart_s, crowd.restart_s + RESTART_DURATION_S) if crowd.restart_s else None
    schedule_consoles(Site(crowd.router_count * crowd.uplink_mbps * bytes_per_mbit,
                           crowd.router_count * crowd.port_mbps * bytes_per_mbit,
                           crowd.router_count * crowd.cache_mb * 1e6, outage), consoles)
    return [console.completion_time_s for console in consoles]


def measure_run(crowd: Crowd, report: Report) -> dict[str, float]:
    times_s = [float(client["completion_time_s"] or math.inf) for client in report["clients"]]
    limits_s = compute_limits(crowd, report)
    stretches = sorted(time_s / limit_s for time_s, limit_s in zip(times_s, limits_s))
    uplink_bytes = sum(node["bytes_received_from_other_groups"] for node in report["nodes"]
                       if node["name"].startswith("edge"))
    return {"Mean, s": statistics.mean(times_s),
            "Mean / fair": sum(times_s) / sum(limits_s),
            "Mean / ordered ports": report["metrics"]["ordered_mean_ratio"]["max"],
            "p90 stretch": stretches[len(stretches) * 9 // 10],
            "Worst stretch": stretches[-1],
            "Copies": uplink_bytes / sum(crowd.sizes_mb) / 1e6,
            "Waste, %": 100 * report["metrics"]["non_innovative_ratio"]["max"]}


def summarize_reports(crowds: dict[str, Crowd], reports: list[Report]) -> Row:
    runs = [measure_run(crowds[report["scenario"]], report) for report in reports]
    return {column: ", ".join(f"{float(run[column]):.2f}" for run in runs) for column in runs[0]}


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=3)
    add_scenario_directory_option(parser)
    parser.add_argument("--cases", nargs="+", choices=CROWDS, default=list(CROWDS))
    parser.add_argument("--service", choices=["ordered", "equal"], default="ordered")
    parser.add_argument("--format", choices=["file", "tree"], default="file")
    parser.add_argument("--scale", type=float, default=1, help="multiplies all sizes and times")
    arguments = parser.parse_args()
    crowds = {name: CROWDS[name].scale_sizes(arguments.scale) for name in arguments.cases}
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    format_case = partial(format_scenario, crowds, service=arguments.service, content_format=arguments.format)
    run_sweep(arguments, {name: [format_case(name, seed) for seed in seeds] for name in crowds},
              partial(summarize_reports, crowds))


if __name__ == "__main__":
    main()
