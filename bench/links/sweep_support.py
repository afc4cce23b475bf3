"""The options and the output that all sweeps have."""

import argparse
import os
from collections.abc import Iterable
from pathlib import Path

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
