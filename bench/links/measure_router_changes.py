#!/usr/bin/python3
"""Measures how fast and how steadily consoles move between routers, and prints a Markdown table."""

import math
import statistics
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from fetch_case import BACKBONE, Report, Testbed, format_document
from sweep_support import exit_if_invalid, make_argument_parser, print_table

INTERVALS_PER_SECOND = 2
ROUTER_COUNT = 4
ACCESS_MBPS = 10
FAULT_TIME_S = 10
RECOVERY_TIME_S = 18
STEADY_TIME_S = 28
END_TIME_S = 40
FAULT = {"group": "edge", "indices": [0], "at_s": FAULT_TIME_S, "duration_s": RECOVERY_TIME_S - FAULT_TIME_S}
SLOWDOWN = FAULT | {"action": "set_rate", "egress": True, "rate_multiplier": 0.1}
CRASH = FAULT | {"action": "crash"}


def list_egress_mbps(report: Report, start_s: float, duration_s: float) -> list[float]:
    """Returns the mean rate of each router."""
    start, end = (round(INTERVALS_PER_SECOND * time_s) for time_s in (start_s, start_s + duration_s))
    return [sum(([0] * link["first_interval_index"] + link["transmitted_bytes"])[start:end])
            * 8e-6 / duration_s for link in report["shared_links"] if link["kind"] == "egress"]


def measure_delay_s(report: Report, start_s: int, condition: Callable[[list[float]], bool]) -> float:
    """Returns the time to the start of the first interval whose rates meet `condition`."""
    for index in range(INTERVALS_PER_SECOND * (END_TIME_S - start_s)):
        delay_s = index / INTERVALS_PER_SECOND
        if condition(list_egress_mbps(report, start_s + delay_s, 1 / INTERVALS_PER_SECOND)):
            return delay_s
    return math.inf


def measure_departure_s(report: Report) -> float:
    initial_mbps = sum(list_egress_mbps(report, FAULT_TIME_S - 2, 2))
    return measure_delay_s(report, FAULT_TIME_S, lambda rates: sum(rates) >= 0.9 * initial_mbps)


def measure_return_s(report: Report) -> float:
    return measure_delay_s(report, RECOVERY_TIME_S, lambda rates: rates[0] >= 0.8 * statistics.mean(rates))


def measure_load_variation(report: Report) -> float:
    seconds = [list_egress_mbps(report, start_s, 1) for start_s in range(STEADY_TIME_S, END_TIME_S)]
    return max(float(statistics.stdev(rates) / statistics.mean(rates)) for rates in zip(*seconds))


def measure_share_ratio(report: Report) -> float:
    rates = list_egress_mbps(report, FAULT_TIME_S, END_TIME_S - FAULT_TIME_S)
    count = sum(int(client["interfaces"][0]["router"].removeprefix("edge-")) < ROUTER_COUNT
                for client in report["clients"])
    return (sum(rates[:ROUTER_COUNT]) / count) / (rates[-1] / (len(report["clients"]) - count))


@dataclass(frozen=True)
class Case:
    console_count: int
    egress_mbps: float
    interface: dict[str, Any]
    faults: list[dict[str, Any]]
    figures: dict[str, Callable[[Report], float]]
    region_count: int = 1

    def format_scenario(self, seed: int) -> str:
        link = {"uplink_mbps": 100, "rtt_ms": 2}
        return format_document({
            "schema_version": 1,
            "seed": seed,
            "link_classes": {
                "backbone": BACKBONE,
                "egress": link | {"downlink_mbps": self.egress_mbps},
                "shared": link | {"downlink_mbps": self.console_count * ACCESS_MBPS * 0.6},
                "access": {"downlink_mbps": ACCESS_MBPS, "uplink_mbps": 2, "rtt_ms": [10, 40],
                           "loss_rate": [0.01, 0.08]}},
            "node_groups": [{"name": "origin", "role": "origin", "count": 1},
                            {"name": "edge", "role": "router", "count": ROUTER_COUNT * self.region_count,
                             "region_count": self.region_count, "egress_link_class": "egress"}],
            "links": [{"downstream": "edge", "upstream": "origin", "link_class": "backbone"}],
            "content": [{"name": "patch", "size_bytes": ACCESS_MBPS * 125_000 * END_TIME_S}],
            "client_groups": [{
                "name": "console", "count": self.console_count, "content": "patch", "arrival": {"end_s": 3},
                "interfaces": [{"link_class": "access", "router_group": "edge"} | self.interface]}],
            "faults": self.faults,
        })


def make_sharing_case(egress_mbps: float) -> Case:
    """The consoles of the first region have four routers of `egress_mbps`, and the others one fast router."""
    fault = {"group": "edge", "at_s": 0}
    return Case(12, egress_mbps,
                {"router_count": ROUTER_COUNT, "shared_link_class": "shared", "clients_per_shared_link": 12,
                 "shared_across_routers": True},
                [fault | {"action": "crash", "indices": [4, 5, 6]},
                 fault | {"action": "set_rate", "indices": [7], "egress": True, "rate_multiplier": 10}],
                {"share of a link with four routers / with one": measure_share_ratio}, region_count=2)


RETURN_FIGURES = {"seconds to 80% of the mean load": measure_return_s,
                  "then, the largest relative deviation of a router's load": measure_load_variation}
CASES = {
    "slow-router": Case(9, 100, {"router_count": ROUTER_COUNT, "zipf_exponent": 100}, [SLOWDOWN],
                        {"seconds to 90% of the earlier goodput": measure_departure_s}),
    "restarted-router": Case(36, 100, {"discovery": True}, [CRASH], dict(RETURN_FIGURES)),
    "restored-egress": Case(36, 100, {"discovery": True}, [SLOWDOWN], dict(RETURN_FIGURES)),
    "shared-link": make_sharing_case(100),
    "shared-link-slow-routers": make_sharing_case(20),
}


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=3)
    parser.add_argument("--cases", nargs="+", default=list(CASES), choices=CASES)
    arguments = parser.parse_args()
    testbed = Testbed(arguments.testbed, arguments.back_end)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {name: executor.map(testbed.run_scenario, map(CASES[name].format_scenario, seeds))
                for name in arguments.cases}
        reports = {name: list(results) for name, results in runs.items()}
    print_table({"case": name, "figure": figure,
                 "by seed": ", ".join(f"{measure(report):.2f}" for report in reports[name])}
                for name in reports for figure, measure in CASES[name].figures.items())
    exit_if_invalid(sum(bool(report["invalid_reasons"]) for case in reports.values() for report in case))


if __name__ == "__main__":
    main()
