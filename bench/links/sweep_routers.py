#!/usr/bin/python3
"""Measures how consoles spread over routers whose egress they nearly fill, and prints a Markdown table."""

import math
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from fetch_case import BACKBONE, Report, Testbed, format_document
from sweep_support import Row, exit_if_invalid, make_argument_parser, print_table

DEMAND_FRACTION = 0.9
SKEW_FACTOR = 10
FAULT_FRACTION = 0.1

FIGURES = {
    "p50 fair stretch": ("fair_stretch", "p50"),
    "p99 fair stretch": ("fair_stretch", "p99"),
    "remote bytes": ("remote_byte_ratio", "max"),
    "rank waste": ("non_innovative_ratio", "mean"),
    "send amplification": ("send_amplification", "max"),
    "failed fetches": ("unexpected_result_count", "max"),
}


@dataclass(frozen=True)
class Launch:
    """All consoles fetch at the same time, and their links add up to DEMAND_FRACTION of the egress."""

    region_count: int
    routers_per_region: int
    consoles_per_router: float
    access_mbps: float
    duration_s: float
    arrival_span_s: float
    choice: str = "discovery"  # Or "alternates": lists whose first entries are skewed by SKEW_FACTOR.
    has_faults: bool = False
    seed: int = 1

    @property
    def router_count(self) -> int:
        return self.region_count * self.routers_per_region

    def make_faults(self) -> list[dict[str, Any]]:
        count = max(1, round(FAULT_FRACTION * self.router_count))
        indices = random.Random(self.seed).sample(range(self.router_count), 2 * count)
        fault = {"at_s": self.arrival_span_s + self.duration_s / 10, "group": "edge"}
        return [fault | {"action": "crash", "indices": indices[:count]},
                fault | {"action": "set_rate", "indices": indices[count:], "rate_multiplier": 0.1,
                         "egress": True}]

    def format_scenario(self) -> str:
        egress_mbps = self.consoles_per_router * self.access_mbps / DEMAND_FRACTION
        interface: dict[str, Any] = {"link_class": "access", "router_group": "edge"}
        if self.choice == "discovery":
            interface["discovery"] = True
        else:
            interface |= {"router_count": self.routers_per_region,
                          "zipf_exponent": math.log(SKEW_FACTOR, self.routers_per_region)}
        core_count = 2 + self.router_count // 30
        return format_document({
            "schema_version": 1,
            "name": f"routers-{self.choice}",
            "seed": self.seed,
            "run": {"cores": 4, "timeout_s": 10 * self.duration_s},
            "link_classes": {
                "backbone": BACKBONE,
                "egress": {"downlink_mbps": egress_mbps, "uplink_mbps": egress_mbps, "rtt_ms": 2,
                           "buffer_ms": 50},
                "access": {"downlink_mbps": self.access_mbps, "uplink_mbps": max(1, self.access_mbps / 5),
                           "rtt_ms": [10, 40], "buffer_ms": 50, "loss_rate": [0.01, 0.08]}},
            "node_groups": [{"name": "origin", "role": "origin", "count": 2},
                            {"name": "core", "role": "router", "count": core_count},
                            {"name": "edge", "role": "router", "count": self.router_count,
                             "region_count": self.region_count, "egress_link_class": "egress"}],
            "links": [{"downstream": "core", "upstream": "origin", "link_class": "backbone", "degree": 2},
                      {"downstream": "edge", "upstream": "core", "link_class": "backbone", "degree": 2}],
            "content": [{"name": "patch", "size_bytes": int(self.access_mbps * 125e3 * self.duration_s)}],
            "client_groups": [{"name": "console",
                               "count": round(self.consoles_per_router * self.router_count),
                               "content": "patch", "interfaces": [interface],
                               "arrival": {"end_s": self.arrival_span_s}}],
            "faults": self.make_faults() if self.has_faults else [],
        })


def list_cases(launch: Launch) -> Iterator[tuple[str, Launch]]:
    for has_faults in (False, True):
        suffix = "-faults" if has_faults else ""
        yield f"alternates{suffix}", replace(launch, choice="alternates", region_count=1,
                                             has_faults=has_faults)
        yield f"discovery{suffix}", replace(launch, has_faults=has_faults)


def summarize_reports(reports: list[Report]) -> Row:
    """Returns the range of each figure over the seeds."""
    row = {}
    for name, (metric, statistic) in FIGURES.items():
        values = [float(report["metrics"].get(metric, {}).get(statistic, 0)) for report in reports]
        row[name] = " to ".join(dict.fromkeys([f"{min(values):.4f}", f"{max(values):.4f}"]))
    return row


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=3)
    parser.add_argument("--cases", nargs="+", default=[],
                        choices=["alternates", "discovery", "alternates-faults", "discovery-faults"])
    parser.add_argument("--regions", type=int, default=2)
    parser.add_argument("--routers-per-region", type=int, default=10)
    parser.add_argument("--consoles-per-router", type=float, default=20)
    parser.add_argument("--access-mbps", type=float, default=10)
    parser.add_argument("--duration", type=float, default=30, help="seconds of content at the access rate")
    parser.add_argument("--arrival-span", type=float, default=10, help="seconds in which all consoles start")
    parser.add_argument("--scenario-directory", type=Path, help="only write each CASE-SEED.toml here")
    arguments = parser.parse_args()
    launch = Launch(arguments.regions, arguments.routers_per_region, arguments.consoles_per_router,
                    arguments.access_mbps, arguments.duration, arguments.arrival_span)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    scenarios = {name: [replace(case, seed=seed).format_scenario() for seed in seeds]
                 for name, case in list_cases(launch) if name in (arguments.cases or [name])}
    if directory := arguments.scenario_directory:
        directory.mkdir(parents=True, exist_ok=True)
        for name, texts in scenarios.items():
            for seed, text in zip(seeds, texts):
                (directory / f"{name}-{seed}.toml").write_text(text)
        return

    testbed = Testbed(arguments.testbed, arguments.back_end)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {name: [executor.submit(testbed.run_scenario, text) for text in texts]
                for name, texts in scenarios.items()}
        print_table({"case": name} | summarize_reports([future.result() for future in futures])
                    for name, futures in runs.items())
    exit_if_invalid(sum(bool(future.result()["invalid_reasons"])
                        for futures in runs.values() for future in futures))


if __name__ == "__main__":
    main()
