"""Measures rankcast and kernel TCP on shared links, and prints Markdown tables.

A crowd case compares rankcast with nginx and BBR behind a kernel token bucket filter. A share case runs
rankcast beside one TCP flow. Each cell is the median and the range of its runs. A ! marks a cell in which the
emulated links have delivered over 1% of their packets over 5 ms late.
"""

import argparse
import concurrent.futures
import json
import re
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cases import Record, SharingCase
from compare_peers import format_cell, run_case
from crowd_case import FULL_RATE_DURATION_S, CrowdCase
from peers import RANKCAST, Content
from topology import BUILD_DIRECTORY, Link

TCP_PEER_NAME = "curl-bbr"

# The case name prefix, the record key and the title of each table.
TABLES = [("crowd", "value", "Slowest console's excess over its fair time, %"),
          ("crowd", "drop_percent", "Packets dropped at the bottleneck, %"),
          ("crowd", "sent_percent", "IP bytes sent per 100 content bytes"),
          ("share", "value", "Share of rankcast, %")]

ContentionCase = CrowdCase | SharingCase


def list_cases() -> list[ContentionCase]:
    return [
        *(CrowdCase(console_count, access_mbps, shared_mbps, buffer_ms)
          for console_count, access_mbps, shared_mbps in ((2, 100, 100), (20, 12, 200), (20, 100, 500),
                                                          (100, 40, 100), (120, 100, 300))
          for buffer_ms in (20, 200)),
        *(SharingCase(f"share/{client_count}-beside-{algorithm}/{rate_mbps}Mbit/{queue}-{buffer_ms}ms",
                      (Link(rate_mbps, rtt_ms=30, buffer_ms=buffer_ms, queue=queue),),
                      rate_mbps * 10**6 // 8 * FULL_RATE_DURATION_S, f"curl-{algorithm}", client_count)
          for client_count, rates_mbps in ((1, (10, 30, 100, 300)), (8, (100,)))
          for algorithm in ("cubic", "bbr") for rate_mbps in rates_mbps
          for queue, buffer_ms in (("fifo", 30), ("fifo", 200), ("codel", 200), ("pie", 200))),
    ]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/contention/run", description=__doc__,
                                     epilog="Cases: " + " ".join(case.name for case in list_cases()))
    parser.add_argument("binary_paths", nargs="*", type=Path, default=[RANKCAST], metavar="RANKCAST",
                        help="rankcast programs, which run alternately; default: that of this checkout")
    parser.add_argument("--cases", default="", metavar="REGEX", help="default: all")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one run per cell for each")
    parser.add_argument("--parallel", type=int, default=1, help="simultaneous runs; allow 3 cores for each")
    parser.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "bench/contention",
                        help="receives runs.jsonl, which has each console's result, and processes.log")
    return parser.parse_args()


def run_cases(cases: list[ContentionCase], arguments: argparse.Namespace,
              directory: Path) -> Iterator[Record]:
    log_path = arguments.output_directory / "processes.log"
    log_path.unlink(missing_ok=True)
    contents = {(size, binary_path): Content(directory / f"{size}-{index}", size, log_path, binary_path)
                for size in {case.size_bytes for case in cases}
                for index, binary_path in enumerate(arguments.binary_paths)}

    def measure_cell(case: ContentionCase, binary_path: Path | None, seed: int) -> Record:
        """Runs TCP if `binary_path` is None."""
        content = contents[case.size_bytes, binary_path or arguments.binary_paths[0]]
        if isinstance(case, SharingCase):
            record = run_case(case, "rankcast", seed, content, log_path)
        else:
            record = case.measure_run("rankcast" if binary_path else TCP_PEER_NAME, seed, content, log_path)
            print(f"{case.name} {record['peer']} seed {seed}: {record['value']:.1f}", file=sys.stderr)
        return {**record, "column": str(binary_path or TCP_PEER_NAME)}

    runs = [(case, binary_path, seed) for seed in arguments.seeds for case in cases
            for binary_path in [*arguments.binary_paths, None] if binary_path or isinstance(case, CrowdCase)]
    with concurrent.futures.ThreadPoolExecutor(arguments.parallel) as executor:
        yield from executor.map(measure_cell, *zip(*runs))


def print_table(title: str, key: str, records: list[Record]) -> None:
    columns = dict.fromkeys(record["column"] for record in records)
    print(f"\n| {title} | {' | '.join(columns)} |\n|---{'|---' * len(columns)}|")
    for name in dict.fromkeys(record["case"] for record in records):
        row = [record for record in records if record["case"] == name]
        cells = [format_cell([run for run in row if run["column"] == column], key) for column in columns]
        print(f"| {name} | {' | '.join(cells)} |")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    cases = [case for case in list_cases() if re.search(arguments.cases, case.name)]
    if not cases:
        raise SystemExit(f"error: no case matches --cases {arguments.cases}; --help lists the cases")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    records = []
    records_path = arguments.output_directory / "runs.jsonl"
    with tempfile.TemporaryDirectory() as directory, records_path.open("w") as records_file:
        for record in run_cases(cases, arguments, Path(directory)):
            records.append(record)
            print(json.dumps(record), file=records_file, flush=True)
    for prefix, key, title in TABLES:
        if table_records := [record for record in records if record["case"].startswith(prefix)]:
            print_table(title, key, table_records)


if __name__ == "__main__":
    main()
