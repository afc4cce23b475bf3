#!/usr/bin/python3
"""Restarts an edge router under consoles that are scattered over one content, and prints how soon they get
the rate that its uplinks and its peer allow."""

import math
import statistics
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random
from typing import Any

from fetch_case import BACKBONE, Link, Report, Testbed, format_document
from measure_router_changes import INTERVALS_PER_SECOND, list_egress_mbps
from sweep_support import Row, exit_if_invalid, make_argument_parser, print_table

CONSOLE_COUNT = 80
FIBRE_MBPS = 20
HOTSPOT_MBPS = 5
OUTAGE_S = 2
OBSERVATION_S = 8
MIN_SHARE = 0.9


def make_link(rate_mbps: int, rtt_ms: int, loss_rate: float) -> Link:
    return {"downlink_mbps": rate_mbps, "uplink_mbps": rate_mbps, "rtt_ms": rtt_ms, "loss_rate": loss_rate}


@dataclass(frozen=True)
class Case:
    """The edge has two parents. In every second pair of seeds, one of them and two origins fail with it."""

    seed: int
    size_bytes: int
    uplink: Link
    peer_link: Link | None
    parent_count: int
    has_separate_objects: bool

    def get_crash_time_s(self) -> int:
        """The first console is then as close to the end as the observation allows."""
        return int(self.get_object_bytes() * 8e-6 / (FIBRE_MBPS + HOTSPOT_MBPS)) - OBSERVATION_S

    def get_object_bytes(self) -> int:
        return self.size_bytes // CONSOLE_COUNT if self.has_separate_objects else self.size_bytes

    def get_supply_mbps(self) -> float:
        links = [self.uplink] * self.parent_count + ([self.peer_link] if self.peer_link else [])
        return float(sum(link["downlink_mbps"] * (1 - link["loss_rate"]) for link in links))

    def format_scenario(self) -> str:
        crash = {"action": "crash", "at_s": self.get_crash_time_s()}
        router = {"role": "router", "count": 1, "cache_mib": 8192}
        access = {"uplink_mbps": 5, "loss_rate": [0.01, 0.08]}
        tables: dict[str, Any] = {
            "schema_version": 1,
            "seed": self.seed,
            "run": {"cores": 8, "timeout_s": self.get_crash_time_s() + OUTAGE_S + OBSERVATION_S},
            "link_classes": {
                "backbone": BACKBONE, "uplink": self.uplink, "egress": make_link(10000, 1, 0),
                "fibre": access | {"downlink_mbps": FIBRE_MBPS, "rtt_ms": [10, 40]},
                "hotspot": access | {"downlink_mbps": HOTSPOT_MBPS, "rtt_ms": [40, 100]}},
            "node_groups": [{"name": "origin", "role": "origin", "count": 4},
                            router | {"name": "parent", "count": 2},
                            router | {"name": "edge", "egress_link_class": "egress"}],
            "links": [{"downstream": "parent", "upstream": "origin", "link_class": "backbone", "degree": 4},
                      {"downstream": "edge", "upstream": "parent", "link_class": "uplink", "degree": 2}],
            "content": [{"name": "patch", "size_bytes": self.get_object_bytes(), "warm_groups": []}],
            "client_groups": [{
                "name": "console", "count": CONSOLE_COUNT, "content": "patch",
                "arrival": {"end_s": self.get_crash_time_s() - 3},
                "interfaces": [{"link_class": name, "router_group": "edge"}
                               for name in ("fibre", "hotspot")]}],
            "faults": [crash | {"group": "edge", "duration_s": OUTAGE_S}],
        }
        if self.parent_count == 1:
            tables["faults"] += [crash | {"group": "parent", "indices": [0]},
                                 crash | {"group": "origin", "indices": [0, 1]}]
        if self.peer_link:
            tables["link_classes"]["peering"] = self.peer_link
            tables["node_groups"].append(router | {"name": "peer"})
            tables["links"] += [
                {"downstream": "peer", "upstream": "parent", "link_class": "uplink", "degree": 2},
                {"downstream": "edge", "upstream": "peer", "link_class": "peering"}]
            tables["content"][0]["warm_groups"] += ["peer"]
        if self.has_separate_objects:
            tables["content"][0]["count"] = CONSOLE_COUNT
            tables["content"][0]["warm_groups"] += ["parent", "edge"]
            tables["client_groups"][0] |= {"object_selection": "round_robin", "arrival": {"end_s": 2}}
        return format_document(tables)


def generate_case(seed: int, size_bytes: int, has_separate_objects: bool) -> Case:
    random = Random(seed)
    uplink = make_link(random.choice([100, 300, 1000, 2500]), random.choice([10, 20, 40, 80]),
                       random.choice([0, 0.002, 0.01]))
    peer_link = make_link(random.choice([500, 1000, 4000]), random.choice([2, 5, 20]), 0)
    return Case(seed, size_bytes, uplink, peer_link if seed % 2 else None, 1 + seed // 2 % 2,
                has_separate_objects)


def describe_run(case: Case, report: Report) -> Row:
    demand_mbps = list_egress_mbps(report, case.get_crash_time_s() - 1, 1)[0]
    allowed_mbps = min(demand_mbps, case.get_supply_mbps())
    interval_s = 1 / INTERVALS_PER_SECOND
    shares = [list_egress_mbps(report, case.get_crash_time_s() + OUTAGE_S + index * interval_s, interval_s)[0]
              / allowed_mbps for index in range(OBSERVATION_S * INTERVALS_PER_SECOND)]
    delay_s = next((index * interval_s for index, share in enumerate(shares) if share >= MIN_SHARE), math.inf)
    link_format = "{downlink_mbps} Mbit/s, {rtt_ms} ms"
    return {"Seed": str(case.seed), "Uplinks": f"{case.parent_count} x {link_format.format(**case.uplink)}",
            "Peer": link_format.format(**case.peer_link) if case.peer_link else "",
            "Allowed Mbit/s": f"{allowed_mbps:.0f}", "Seconds to 90%": f"{delay_s:.1f}",
            "Share from 2 s on": f"{statistics.mean(shares[2 * INTERVALS_PER_SECOND:]):.0%}",
            "Percent per 0.5 s": " ".join(f"{100 * share:.0f}" for share in shares)}


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=24)
    parser.add_argument("--size-bytes", type=float, default=6e9)
    parser.add_argument("--separate-objects", action="store_true",
                        help="give each console its own object, so that all can start at once")
    parser.add_argument("--print", action="store_true", help="only print the scenario of the first seed")
    arguments = parser.parse_args()
    cases = [generate_case(arguments.first_seed + index, int(arguments.size_bytes),
                           arguments.separate_objects)
             for index in range(arguments.seed_count)]
    if arguments.print:
        print(cases[0].format_scenario())
        return
    testbed = Testbed(arguments.testbed, arguments.back_end)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        reports = list(executor.map(testbed.run_scenario, map(Case.format_scenario, cases)))
    print_table(map(describe_run, cases, reports))
    exit_if_invalid(sum(bool(report["invalid_reasons"]) for report in reports))


if __name__ == "__main__":
    main()
