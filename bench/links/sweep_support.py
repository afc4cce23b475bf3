"""The options and the output that all sweeps have."""

import argparse
import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fetch_case import Report, Testbed

Row = dict[str, str]


def print_table(rows: Iterable[Row]) -> None:
    for index, row in enumerate(rows):
        if index == 0:
            print(f"| {' | '.join(row)} |\n|{'---|' * len(row)}")
        print(f"| {' | '.join(row.values())} |", flush=True)


def make_argument_parser(description: str | None, seed_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--back-end", choices=["simulate", "run"], default="simulate")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=seed_count)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--testbed", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build/bin/rankcast-testbed")
    return parser


def exit_if_invalid(invalid_run_count: int) -> None:
    if invalid_run_count:
        raise SystemExit(f"error: the emulator lagged or dropped packets in {invalid_run_count} runs")


def add_scenario_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenario-directory", type=Path, help="only write each CASE-SEED.toml here")


def run_sweep(arguments: argparse.Namespace, scenarios: dict[str, list[str]],
              summarize_reports: Callable[[list[Report]], Row]) -> None:
    """Prints one row per case. `scenarios` has the text of each seed of each case."""
    if directory := arguments.scenario_directory:
        directory.mkdir(parents=True, exist_ok=True)
        for name, texts in scenarios.items():
            for seed, text in enumerate(texts, arguments.first_seed):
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
