#!/usr/bin/python3
"""Measures seeded crowds of consoles behind a bottleneck, and prints each goal in a Markdown table."""

import statistics
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from contention_cases import CASES, Crowd, make_crowd
from fetch_case import Report, Testbed
from sweep_support import Row, exit_if_invalid, make_argument_parser, print_table

# The metric and the statistic of each figure. The statistic is over the links or the clients of one run.
FIGURES = {
    "utilization": ("link_utilization", "min"),
    "drops": ("congestion_drop_ratio", "max"),
    "p95 queue, ms": ("queue_delay_p95_ms", "p95"),
    "p99 fair stretch": ("fair_stretch", "p99"),
    "send amplification": ("send_amplification", "max"),
    "failed fetches": ("unexpected_result_count", "max"),
}


@dataclass(frozen=True)
class CrowdResult:
    seed: int
    is_valid: bool
    figures: dict[str, float]


def sum_outside_times(report: Report) -> float:
    return sum(float(client["completion_time_s"]) for client in report["clients"]
               if client["name"].startswith("outside"))


def run_crowd(testbed: Testbed, crowd: Crowd, is_verbose: bool) -> CrowdResult:
    report = testbed.run_scenario(crowd.format_scenario())
    figures = {name: float(report["metrics"][metric][statistic])
               for name, (metric, statistic) in FIGURES.items() if statistic in report["metrics"][metric]}
    if crowd.outside_count:
        reference = testbed.run_scenario(crowd.format_scenario(has_crowd=False))
        figures["outside slowdown"] = sum_outside_times(report) / sum_outside_times(reference)
    if is_verbose:
        values = "; ".join(f"{name} {value:.4g}" for name, value in figures.items())
        sys.stderr.write(f"{crowd.name} seed {crowd.seed}: {values} ({crowd.describe_parameters()})\n")
    return CrowdResult(crowd.seed, not report["invalid_reasons"], figures)


def summarize_case(case_name: str, results: list[CrowdResult]) -> Iterator[Row]:
    for name, goal in CASES[case_name].goals.items():
        values = {result.seed: result.figures[name] for result in results if name in result.figures}
        if not values:
            continue
        sign = -1 if name == "utilization" else 1
        worst_seed = max(values, key=lambda seed: sign * values[seed])
        miss_count = sum(sign * value > sign * goal for value in values.values())
        yield {
            "case": case_name,
            "figure": name,
            "goal": f"{'at most' if sign > 0 else 'at least'} {goal}",
            "median": f"{statistics.median(values.values()):.4g}",
            "worst": f"{values[worst_seed]:.4g}",
            "worst seed": str(worst_seed),
            "misses": f"{miss_count} of {len(values)}",
        }


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=10)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--max-consoles", type=int, default=1000)
    parser.add_argument("--verbose", action="store_true", help="print each run's figures to stderr")
    parser.add_argument("--scenario-directory", type=Path, help="also write each CASE-SEED.toml here")
    arguments = parser.parse_args()
    testbed = Testbed(arguments.testbed, arguments.back_end)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)

    def run_seed(case_name: str, seed: int) -> CrowdResult:
        crowd = make_crowd(case_name, seed, arguments.max_consoles)
        if directory := arguments.scenario_directory:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / f"{case_name}-{seed}.toml").write_text(crowd.format_scenario())
        return run_crowd(testbed, crowd, arguments.verbose)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {name: [executor.submit(run_seed, name, seed) for seed in seeds] for name in arguments.cases}
        print_table(row for name, futures in runs.items()
                    for row in summarize_case(name, [future.result() for future in futures]))
    exit_if_invalid(sum(not future.result().is_valid for futures in runs.values() for future in futures))


if __name__ == "__main__":
    main()
