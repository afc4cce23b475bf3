#!/usr/bin/env python3
"""Prints the scenario of the main job: the release at its real rates. docs/release-run.md describes it."""

import argparse
import math
import random
from dataclasses import dataclass, replace

from fetch_case import format_document
from write_rehearsal import (CONSOLE_KINDS, CORRECTNESS_CRITERIA, EDGES_PER_BACKBONE_ROUTER, PATCH_BYTES,
                             Rehearsal, Table, make_bottleneck, make_links)

CONSOLE_COUNT = 80_000
ZONE_COUNT = 45
REGIONS_PER_ZONE = 4
ROUTERS_PER_REGION = 3
ROUTERS_PER_ZONE = REGIONS_PER_ZONE * ROUTERS_PER_REGION

# The regions of a zone then have 41%, 24%, 19% and 16% of its consoles, and equal ports.
ZIPF_EXPONENT = 0.5

# Together, the ports need 52 minutes for all bytes, with headers and loss.
PORT_MBPS = 2500
CACHE_MIB = 8192

# Half of the consoles arrive within 600 s.
ARRIVAL_END_S = 2400
ARRIVAL_SCALE_S = 985

FAULT_TIME_S = 1200
CRASH_DURATION_S = 300
OUTAGE_DURATION_S = 600
ZONES_PER_LOST_REGION = 5

# About 1.5 times the limit. It bounds the cost of a run that has lost a machine.
TIMEOUT_S = 6300

# What `run` sustains without exceeding its limit of lag.
VALID_MBPS_PER_CORE = 562.5
MEMORY_GIB_PER_CORE = 4


@dataclass(frozen=True)
class Size:
    zone_count: int
    console_factor: float
    time_factor: float
    routers_per_region: int = ROUTERS_PER_REGION
    zipf_exponent: float = ZIPF_EXPONENT
    edges_per_backbone_router: int = EDGES_PER_BACKBONE_ROUTER


# A machine runs one region. With this exponent, the busiest has 31% of its zone's consoles, and about
# 1 Gbit/s crosses between machines (journal/cluster-runs.md).
SHARDED_ZIPF_EXPONENT = 0.25

PRESETS = {"full": Size(ZONE_COUNT, 1, 1, zipf_exponent=SHARDED_ZIPF_EXPONENT),
           "all-nodes": Size(60, 1.126, 0.07, routers_per_region=2, zipf_exponent=SHARDED_ZIPF_EXPONENT,
                             edges_per_backbone_router=4),
           "tenth": Size(8, 0.844, 1, routers_per_region=2, zipf_exponent=SHARDED_ZIPF_EXPONENT),
           "32-cores": Size(1, 0.34, 0.04)}

LIMIT_CRITERIA = [{"metric": "ordered_mean_ratio", "max": 1.15},
                  {"metric": "pooled_stretch", "statistic": "p99", "max": 1.25}]


class Release(Rehearsal):
    def __init__(self, size: Size) -> None:
        super().__init__(rate_factor=1)
        self.size = size
        self.routers_per_zone = REGIONS_PER_ZONE * size.routers_per_region
        self.patch_bytes = round(PATCH_BYTES * size.time_factor)
        self.port_mbps = PORT_MBPS * size.console_factor
        self.zone_names = [f"zone{index}" for index in range(size.zone_count)]
        self.link_classes["port"] = make_bottleneck(self.port_mbps)
        for name in ("hotspot", "policed_hotspot"):
            self.link_classes[name]["metered"] = True
        self.edge_count = size.zone_count * self.routers_per_zone
        parent_name = self.add_tiers(max(self.edge_count // size.edges_per_backbone_router, 2))
        consoles_per_router = CONSOLE_COUNT / ZONE_COUNT / ROUTERS_PER_ZONE * size.console_factor
        for index in range(size.zone_count):
            self.add_zone(index, parent_name, consoles_per_router * self.routers_per_zone)
        for group in self.router_groups:
            group["cache_mib"] = math.ceil(CACHE_MIB * max(size.time_factor, 0.125))

    def scale_time(self, time_s: float) -> float:
        return round(time_s * self.size.time_factor, 3)

    def add_zone(self, zone_index: int, parent_name: str, console_count: float) -> None:
        name = self.zone_names[zone_index]
        self.add_routers(name, self.routers_per_zone, region_count=REGIONS_PER_ZONE,
                         egress_link_class="port", **({"zone": True} if self.size.zone_count > 1 else {}))
        self.links.append(
            make_links(name, parent_name, "backbone", degree=2, offset=zone_index * self.routers_per_zone))
        arrival = {"process": "truncated_exponential", "end_s": self.scale_time(ARRIVAL_END_S),
                   "scale_s": self.scale_time(ARRIVAL_SCALE_S)}
        for console in CONSOLE_KINDS:
            if console.content == "patch":
                self.add_consoles(name, console, console_count, arrival,
                                  zipf_exponent=self.size.zipf_exponent)

    def use_static_consoles(self) -> None:
        """Makes each console a process that lists its region's routers, and reaches them over UDP."""
        del self.link_classes["fibre_without_udp"]["udp"]
        for group in self.client_groups:
            group["output"] = "file"
            for interface in group["interfaces"]:
                del interface["discovery"]
                interface["router_count"] = self.size.routers_per_region

    def list_faults(self, seed: int) -> list[Table]:
        generator = random.Random(seed)
        crash: Table = {"action": "crash", "duration_s": CRASH_DURATION_S}
        faults: list[Table] = [
            {**crash, "action": "power_loss", "group": "origin", "indices": [0, 1]},
            *({**crash, "group": group["name"], "fraction": 0.1} for group in self.router_groups
              if group["name"] not in self.zone_names)]
        for zone_index, name in enumerate(self.zone_names):
            indices = list(range(self.routers_per_zone))
            if zone_index % ZONES_PER_LOST_REGION == 0:
                # Consoles bootstrap at the first region, so they could not start without it.
                first_index = generator.randrange(1, REGIONS_PER_ZONE) * self.size.routers_per_region
                lost_indices = [indices.pop(first_index) for _ in range(self.size.routers_per_region)]
                faults.append({"action": "crash", "group": name, "indices": lost_indices,
                               "duration_s": OUTAGE_DURATION_S})
            crashed_index, slow_index = generator.sample(indices, 2)
            faults += [{**crash, "group": name, "indices": [crashed_index]},
                       {"action": "set_rate", "group": name, "indices": [slow_index], "egress": True,
                        "rate_multiplier": 0.1, "duration_s": OUTAGE_DURATION_S}]
        return [{"at_s": self.scale_time(FAULT_TIME_S), **fault,
                 "duration_s": self.scale_time(fault["duration_s"])} for fault in faults]

    def format_release(self, seed: int, criteria: list[Table], timeout_s: int | None = None) -> str:
        console_count = sum(group["count"] for group in self.client_groups)
        router_count = sum(group["count"] for group in self.router_groups)
        core_count = math.ceil(self.edge_count * self.port_mbps / VALID_MBPS_PER_CORE)
        return format_document({
            "schema_version": 1,
            "name": f"release-{console_count}",
            "description": f"{console_count:,} consoles fetch {self.patch_bytes / 1e6:,g} MB through "
                           f"{router_count} routers at the rates of the release.",
            "seed": seed,
            "run": {"environment": "cluster" if len(self.zone_names) > 1 else "single_host",
                    "cores": core_count, "memory_gib": MEMORY_GIB_PER_CORE * core_count,
                    "setup_timeout_s": 60 + self.scale_time(540),
                    "timeout_s": timeout_s or 60 + self.scale_time(TIMEOUT_S)},
            **self.get_network_tables(),
            "content": [{"name": "patch", "size_bytes": self.patch_bytes}],
            "client_groups": self.client_groups,
            "faults": self.list_faults(seed),
            "criteria": criteria})


def parse_factor(text: str) -> float:
    if not 0.001 <= float(text) <= 20:
        raise argparse.ArgumentTypeError(f"{text} is not from 0.001 to 20")
    return float(text)


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("preset", choices=PRESETS, help="sets the defaults of the next four options")
    parser.add_argument("--zones", type=int, choices=range(1, 101), metavar="N",
                        help=f"the number of zones with {REGIONS_PER_ZONE} regions each")
    parser.add_argument("--routers-per-region", type=int, choices=range(1, 9), metavar="N")
    parser.add_argument("--console-factor", type=parse_factor,
                        help="multiplies each zone's consoles and the rate of its ports")
    parser.add_argument("--time-factor", type=parse_factor,
                        help="multiplies the patch's size and the times of arrivals and faults")
    parser.add_argument("--seed", type=int, default=1, help="also selects the routers that fail")
    parser.add_argument("--timeout", type=int, metavar="SECONDS",
                        help="ends the run with its report; default: 60 s plus 1.5 times the limit")
    parser.add_argument("--without-limits", action="store_true",
                        help="omits the criteria that the testbed of 0.4.0 lacks")
    parser.add_argument("--static-consoles", action="store_true",
                        help="consoles are processes without discovery or TCP, which every version supports")


def make_release(arguments: argparse.Namespace) -> Release:
    options = {"zone_count": arguments.zones, "routers_per_region": arguments.routers_per_region,
               "console_factor": arguments.console_factor, "time_factor": arguments.time_factor}
    overrides = {key: value for key, value in options.items() if value}
    return Release(replace(PRESETS[arguments.preset], **overrides))


def format_scenario(arguments: argparse.Namespace) -> str:
    criteria = CORRECTNESS_CRITERIA + ([] if arguments.without_limits else LIMIT_CRITERIA)
    release = make_release(arguments)
    if arguments.static_consoles:
        release.use_static_consoles()
    text = release.format_release(arguments.seed, criteria, arguments.timeout)
    return f"# Written by bench/links/write_release.py.\n{text}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_scenario_arguments(parser)
    print(format_scenario(parser.parse_args()), end="")


if __name__ == "__main__":
    main()
