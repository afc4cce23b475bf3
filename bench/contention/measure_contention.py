"""Measures rankcast and kernel TCP on shared links, and prints Markdown tables.

A crowd case compares rankcast with nginx and BBR behind a kernel token bucket filter. A share case runs
consoles beside kernel TCP flows, and a minority case runs consoles without UDP, or with four routers, among
other consoles. Each cell is the median and the range of its runs. A ! marks a cell in which the emulated
links have delivered over 1% of their packets over 5 ms late.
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

from cases import Record
from compare_peers import format_cell
from crowd_case import CrowdCase, SimultaneousCrowdCase
from peers import RANKCAST, Content
from share_case import ShareCase, list_share_cases
from topology import BUILD_DIRECTORY

# The case name prefix, the record key and the title of each table.
TABLES = [("crowd", "value", "Slowest console's excess over its fair time, %"),
          ("crowd", "mean_s", "Mean fetch, s"),
          ("crowd", "slowest_s", "Slowest fetch, s"),
          ("crowd", "drop_percent", "Packets dropped at the bottleneck, %"),
          ("crowd", "sent_percent", "IP bytes sent per 100 content bytes"),
          ("share", "value", "Rate per console, % of an equal share"),
          ("share", "others_percent", "Rate per TCP flow beside them, % of an equal share"),
          ("minority", "value", "Rate per console of the minority, % of an equal share")]

ContentionCase = CrowdCase | ShareCase


def list_cases() -> list[ContentionCase]:
    return [
        *(CrowdCase(console_count, access_mbps, shared_mbps, buffer_ms)
          for console_count, access_mbps, shared_mbps in ((2, 100, 100), (20, 12, 200), (20, 100, 500),
                                                          (100, 40, 100), (120, 100, 300))
          for buffer_ms in (20, 200)),
        SimultaneousCrowdCase(32, 40, 160, 30, full_rate_duration_s=80),
        *list_share_cases(),
    ]


def has_tcp_column(case: ContentionCase) -> bool:
    """Returns whether the case also runs with BBR flows in place of the consoles."""
    return isinstance(case, CrowdCase) or case.others.kind == "cubic"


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
        tcp_peer_name = "aria2c-bbr" if isinstance(case, SimultaneousCrowdCase) else "curl-bbr"
        record = case.measure_run("rankcast" if binary_path else tcp_peer_name, seed, content, log_path)
        note = f" ({count} downloads failed)" if (count := record.get("failure_count")) else ""
        print(f"{case.name} {record['peer']} seed {seed}: {record['value']:.1f}{note}", file=sys.stderr)
        return {**record, "column": str(binary_path or tcp_peer_name)}

    runs = [(case, binary_path, seed) for seed in arguments.seeds for case in cases
            for binary_path in [*arguments.binary_paths, None] if binary_path or has_tcp_column(case)]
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
