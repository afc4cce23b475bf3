#!/usr/bin/python3
"""Runs crowds at full ports, and compares them with the ordered fluid schedule and the pooled fair times.
By default, each seed is a random crowd. Run scripts/build first."""

import argparse
import json
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ordering_cases import PORTS, Crowd, format_scenario, generate_crowd
from sweep_support import Row, make_argument_parser, print_table

MAX_MEAN_RATIO = 1.10
MAX_STRETCH = 1.20

# Each column is one statistic of one metric.
COLUMNS = {
    "Mean, s": ("completion_time_s", "mean"),
    "Mean ratio": ("ordered_mean_ratio", "max"),
    "p99 stretch": ("pooled_stretch", "p99"),
    "Last ratio": ("last_finish_ratio", "max"),
    "Sent": ("send_amplification", "max"),
    "Failures": ("unexpected_result_count", "max"),
}


def run_crowd(arguments: argparse.Namespace, name: str, crowd: Crowd, seed: int, service: str) -> Row:
    with tempfile.TemporaryDirectory() as temporary_directory:
        prefix = (arguments.output_directory or Path(temporary_directory)) / f"{name}-{seed}-{service}"
        scenario_path, report_path = prefix.with_suffix(".toml"), prefix.with_suffix(".json")
        scenario_path.write_text(format_scenario(crowd, seed, service))
        options = ["--payload", "omitted", "--threads", "1"] if arguments.back_end == "simulate" else []
        with prefix.with_suffix(".log").open("w") as log:
            subprocess.run([arguments.testbed, arguments.back_end, scenario_path, "--report", report_path,
                            *options], stdout=log, stderr=log, check=False)
        if not report_path.exists():
            raise SystemExit(prefix.with_suffix(".log").read_text())
        report = json.loads(report_path.read_text())
    other_times_s = [client["completion_time_s"] or float("inf") for client in report["clients"]
                     if client["name"].startswith("other")]
    return {"Seed": str(seed), "Case": crowd.description, "Service": service,
            **{column: f"{float(report['metrics'][metric].get(statistic) or 0):.3f}"
               for column, (metric, statistic) in COLUMNS.items()},
            "Other group, s": f"{statistics.mean(other_times_s):.2f}" if other_times_s else ""}


def print_summary(rows: list[Row], service: str) -> None:
    for column, limit in [("Mean ratio", MAX_MEAN_RATIO), ("p99 stretch", MAX_STRETCH)]:
        values = [float(row[column]) for row in rows if row["Service"] == service]
        print(f"{service}: {column}: median {statistics.median(values):.3f}, worst {max(values):.3f}, "
              f"{sum(value > limit for value in values)} of {len(values)} above {limit}")


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=100)
    parser.add_argument("--ports", nargs="*", choices=PORTS,
                        help="run one crowd at these kinds of port instead; without a name, at all")
    parser.add_argument("--services", nargs="+", choices=["ordered", "equal"], default=["ordered"])
    parser.add_argument("--output-directory", type=Path, help="keep the scenarios, reports and logs here")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if arguments.ports is None:
        cases = [("crowd", generate_crowd(seed), seed) for seed in seeds]
    else:
        cases = [(name, PORTS[name], seed) for name in arguments.ports or PORTS for seed in seeds]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(run_crowd, arguments, *case, service)
                   for case in cases for service in arguments.services]
        print_table(future.result() for future in futures)
    for service in arguments.services:
        print_summary([future.result() for future in futures], service)


if __name__ == "__main__":
    main()
