#!/usr/bin/python3
"""Measures how seeded mixtures of consoles share routers and links, and prints Markdown tables."""

import argparse
import math
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from fetch_case import Testbed
from population import Limits
from sharing_figures import collect_stretches, get_percentile
from sharing_suites import SUITES, Figures
from sweep_support import Row, exit_if_invalid, make_argument_parser, print_table


@dataclass(frozen=True)
class SeedResult:
    seed: int
    description: str
    is_valid: bool
    wall_time_s: float
    figures: Figures
    stretches: dict[str, list[float]]


def run_seed(arguments: argparse.Namespace, suite_name: str, seed: int) -> SeedResult:
    suite = SUITES[suite_name]
    populations = suite.build(seed, Limits(arguments.max_consoles, arguments.max_mbps))
    start_time = time.monotonic()
    reports = [
        Testbed(arguments.reference if population.name == "reference" else arguments.testbed,
                arguments.back_end).run_scenario(population.format_scenario())
        for population in populations]
    return SeedResult(
        seed, populations[0].describe_groups(), not any(report["invalid_reasons"] for report in reports),
        time.monotonic() - start_time, suite.measure(populations[0], reports),
        collect_stretches(populations[0], reports[0]) if suite.has_complete_fetches else {})


def write_scenarios(arguments: argparse.Namespace, seeds: range) -> None:
    arguments.write_scenarios.mkdir(parents=True, exist_ok=True)
    for name in arguments.suites:
        for seed in seeds:
            populations = SUITES[name].build(seed, Limits(arguments.max_consoles, arguments.max_mbps))
            for suffix, population in zip(("", "-reference"), populations):
                path = arguments.write_scenarios / f"{name}-{seed}{suffix}.toml"
                path.write_text(population.format_scenario())
                print(f"{path}: {population.describe_groups()}")


def format_seed(result: SeedResult) -> str:
    values = [f"{name} {value:.4g}" for name, value in result.figures.items() if not math.isnan(value)]
    classes = {name: get_percentile(samples, 0.95) for name, samples in result.stretches.items()
               if name != "all"}
    if classes:
        worst_class = max(classes, key=classes.__getitem__)
        values.append(f"worst p95 {classes[worst_class]:.3f} ({worst_class})")
    status = f"{result.wall_time_s:.0f} s" + ("" if result.is_valid else ", invalid")
    return f"- {result.seed} ({status}): {'; '.join(values)} [{result.description}]"


def summarize_figures(suite_name: str, results: list[SeedResult]) -> Iterator[Row]:
    for name in dict.fromkeys(name for result in results for name in result.figures):
        values = {result.seed: result.figures[name] for result in results
                  if not math.isnan(result.figures.get(name, math.nan))}
        if not values:
            continue
        goal = SUITES[suite_name].goals.get(name)
        misses = [seed for seed, value in values.items() if goal and not goal[0] <= value <= goal[1]]
        yield {"figure": name, "goal": f"{goal[0]} to {goal[1]}" if goal else "",
               "min": f"{min(values.values()):.4g}", "median": f"{statistics.median(values.values()):.4g}",
               "max": f"{max(values.values()):.4g}", "seed of max": str(max(values, key=values.__getitem__)),
               "misses": f"{len(misses)} of {len(values)}" if goal else ""}


def summarize_classes(results: list[SeedResult]) -> Iterator[Row]:
    """The percentiles pool the fetches of all seeds. The last columns give each seed the same weight."""
    for name in sorted({name for result in results for name in result.stretches}):
        seeds = {result.seed: result.stretches[name] for result in results if result.stretches.get(name)}
        if not seeds:
            continue
        pooled = [stretch for stretches in seeds.values() for stretch in stretches]
        tails = {seed: get_percentile(stretches, 0.95) for seed, stretches in seeds.items()}
        worst_seed = max(tails, key=tails.__getitem__)
        yield {"fair_stretch": name, "fetches": str(len(pooled)),
               **{f"p{percent}": f"{get_percentile(pooled, percent / 100):.3f}" for percent in (50, 95, 99)},
               "seeds with p95 above 1.25": f"{sum(tail > 1.25 for tail in tails.values())} of {len(tails)}",
               "worst p95": f"{tails[worst_seed]:.3f}", "worst seed": str(worst_seed)}


def parse_arguments() -> argparse.Namespace:
    parser = make_argument_parser(__doc__, seed_count=12)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=["mixed"])
    parser.add_argument("--max-consoles", type=int, default=100, help="per scenario; default: 100")
    parser.add_argument("--max-mbps", type=float, default=300,
                        help="the total rate per scenario, but at least 0.3 per console; default: 300")
    parser.add_argument("--reference", type=Path, help="the rankcast-testbed with which `private` compares")
    parser.add_argument("--write-scenarios", type=Path, metavar="DIRECTORY",
                        help="write each SUITE-SEED.toml here, and run nothing")
    parser.add_argument("--quiet", action="store_true", help="print only the summaries")
    arguments = parser.parse_args()
    if "private" in arguments.suites and not (arguments.reference or arguments.write_scenarios):
        parser.error("the suite `private` requires --reference")
    if arguments.max_consoles < 3 or arguments.max_mbps < 1:
        parser.error("--max-consoles must be at least 3, and --max-mbps at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if arguments.write_scenarios:
        write_scenarios(arguments, seeds)
        return
    invalid_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {name: [executor.submit(run_seed, arguments, name, seed) for seed in seeds]
                for name in arguments.suites}
        for name, futures in runs.items():
            print(f"## {name}\n", flush=True)
            if not arguments.quiet:
                for future in futures:
                    print(format_seed(future.result()), flush=True)
                print()
            results = [future.result() for future in futures]
            invalid_count += sum(not result.is_valid for result in results)
            print_table(summarize_figures(name, results))
            print()
            if name == "mixed":
                print_table(summarize_classes(results))
                print()
    exit_if_invalid(invalid_count)


if __name__ == "__main__":
    main()
