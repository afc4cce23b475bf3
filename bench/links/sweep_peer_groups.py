#!/usr/bin/python3
"""Simulates rings of edges with small caches and thin uplinks under faults, and prints the copies that enter
each ring. Run scripts/build first."""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from sweep_support import Row, make_argument_parser, print_table

CONTENT_BYTES = 120_000_000
CONSOLE_MBPS = 40
MAX_EXCESS = 1.2
MAX_STRETCH = 1.25

FAULT_ACTIONS = {
    "outage": 'action = "link_down", interface_index = 0',
    "brown-out": 'action = "set_rate", interface_index = 0, rate_multiplier = 0.1',
    "crash": 'action = "crash"',
}


@dataclass
class Case:
    seed: int
    edge_count: int
    cache_fraction: float
    fault_names: list[str]
    scenario: str


@dataclass
class Outcome:
    case: Case
    copy_count: float
    stretch: float

    def get_excess(self) -> float:
        """Returns the copies, divided by one copy plus one share per fault."""
        return self.copy_count / (1 + len(self.case.fault_names) / self.case.edge_count)


def generate_case(seed: int) -> Case:
    """The caches of the ring hold at least 1.3 copies, and its uplinks carry 1.5 to 3 consoles."""
    generator = random.Random(seed)
    edge_count = generator.randint(3, 8)
    cache_fraction = generator.uniform(max(0.25, 1.3 / edge_count), 0.5)
    uplink_mbps = CONSOLE_MBPS * generator.uniform(1.5, 3) / edge_count
    fault_names = generator.choices(list(FAULT_ACTIONS), k=generator.choice([0, 1, 1, 1, 2]))
    faults = [f'{{{FAULT_ACTIONS[name]}, group = "edge", indices = [{generator.randrange(edge_count)}], '
              f'at_s = {30 * index + generator.uniform(10, 30):.1f}, '
              f'duration_s = {generator.uniform(2, 10):.1f}}}'
              for index, name in enumerate(fault_names)]
    scenario = f"""schema_version = 1
seed = {seed}
run.timeout_s = 600
node_groups = [
  {{name = "origin", role = "origin", count = 2}}, {{name = "core", role = "router", count = 1}},
  {{name = "edge", role = "router", count = {edge_count}, \
cache_mib = {int(CONTENT_BYTES * cache_fraction) >> 20}}}]
links = [
  {{downstream = "core", upstream = "origin", link_class = "transit", degree = 2}},
  {{downstream = "edge", upstream = "core", link_class = "uplink"}},
  {{downstream = "edge", upstream = "edge", link_class = "peering", offset = 1}}]
content = [{{name = "patch", size_bytes = {CONTENT_BYTES}}}]
faults = [{", ".join(faults)}]
[link_classes]
transit = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 30}}
uplink = {{downlink_mbps = {uplink_mbps:.1f}, uplink_mbps = {uplink_mbps:.1f}, \
rtt_ms = 20, loss_rate = 0.002}}
peering = {{downlink_mbps = 2000, uplink_mbps = 2000, rtt_ms = 4}}
fibre = {{downlink_mbps = {CONSOLE_MBPS}, uplink_mbps = 20, rtt_ms = 15, loss_rate = 0.02}}
[[client_groups]]
name = "console"
count = 40
content = "patch"
arrival = {{start_s = 0, end_s = 70}}
interfaces = [{{link_class = "fibre", router_group = "edge", router_count = 2}}]
"""
    return Case(seed, edge_count, cache_fraction, fault_names, scenario)


def measure_case(case: Case, arguments: argparse.Namespace) -> Outcome:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(case.scenario)
        options = ["--payload", "omitted", "--threads", "1"] if arguments.back_end == "simulate" else []
        subprocess.run([arguments.testbed, arguments.back_end, scenario_path, "--report", report_path,
                        *options],
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=False)
        report = json.loads(report_path.read_text())
    ingress_bytes = sum(node["bytes_received_from_other_groups"] for node in report["nodes"]
                        if node["name"].startswith("edge"))
    has_failure = report["metrics"]["unexpected_result_count"]["max"] > 0
    return Outcome(case, ingress_bytes / CONTENT_BYTES,
                   float("inf") if has_failure else report["metrics"]["stretch"]["p99"])


def describe_outcome(outcome: Outcome) -> Row:
    case = outcome.case
    return {"Seed": str(case.seed), "Edges": str(case.edge_count), "Cache": f"{case.cache_fraction:.0%}",
            "Faults": ", ".join(case.fault_names), "Copies": f"{outcome.copy_count:.2f}",
            "Excess": f"{outcome.get_excess():.2f}", "p99 stretch": f"{outcome.stretch:.2f}"}


def print_summary(name: str, values: list[float], limit: float) -> None:
    print(f"{name}: median {statistics.median(values):.2f}, maximum {max(values):.2f}; "
          f"{sum(value > limit for value in values)} of {len(values)} seeds exceed {limit}")


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=100)
    parser.add_argument("--print", action="store_true", help="only print the scenario of the first seed")
    arguments = parser.parse_args()
    cases = [generate_case(arguments.first_seed + index) for index in range(arguments.seed_count)]
    if arguments.print:
        print(cases[0].scenario)
        return
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(lambda case: measure_case(case, arguments), cases))
    print_table(map(describe_outcome, outcomes))
    print_summary("Excess", [outcome.get_excess() for outcome in outcomes], MAX_EXCESS)
    print_summary("p99 stretch", [outcome.stretch for outcome in outcomes], MAX_STRETCH)


if __name__ == "__main__":
    main()
