"""Runs rankcast and TCP downloaders over the same emulated links, and prints a Markdown table.

Each cell is the median and the range of its runs. A run that fails, or exceeds three times its ideal time
plus 20 s, counts as 0. A ! marks a cell in which a link has delivered over 1% of its packets over 5 ms late.
"""

import argparse
import concurrent.futures
import contextlib
import json
import re
import signal
import statistics
import sys
import tempfile
from pathlib import Path

from cases import Case, Record, SharingCase, list_cases
from peers import Content
from topology import BUILD_DIRECTORY, Topology

DEFAULT_PEERS = ["rankcast", "aria2c-bbr", "mptcp-bbr", "curl-bbr"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__,
                                     epilog="Cases: " + " ".join(case.name for case in list_cases()))
    parser.add_argument("--cases", default="", metavar="REGEX", help="default: all")
    parser.add_argument("--peers", nargs="+", default=DEFAULT_PEERS,
                        choices=[*DEFAULT_PEERS, "aria2c-cubic", "mptcp-cubic", "curl-cubic"])
    parser.add_argument("--runs", type=int, default=3, help="runs per cell, each with its own loss seed")
    parser.add_argument("--parallel", type=int, default=1, help="simultaneous runs; allow one core for each")
    parser.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "bench/peers",
                        help="receives runs.jsonl and processes.log")
    return parser.parse_args()


def run_case(case: Case, peer_name: str, seed: int, content: Content, log_path: Path) -> Record:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        topology = Topology(cleanup, log_path)
        for number, link in enumerate(case.links, start=1):
            topology.add_link(number, link, seed)
        record = case.measure_run(peer_name, topology, content, Path(directory))
    print(f"{case.name} {peer_name} seed {seed}: {record['value']:.1f}", file=sys.stderr)
    return {"case": case.name, "peer": peer_name, "seed": seed, **record}


def run_cases(cases: list[Case], arguments: argparse.Namespace) -> list[Record]:
    log_path = arguments.output_directory / "processes.log"
    log_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        contents = {size_bytes: Content(Path(directory, str(size_bytes)), size_bytes, log_path)
                    for size_bytes in {case.size_bytes for case in cases}}
        runs = [(case, peer_name, seed, contents[case.size_bytes], log_path)
                for seed in range(1, arguments.runs + 1) for case in cases for peer_name in arguments.peers
                if peer_name == "rankcast" or not isinstance(case, SharingCase)]
        with concurrent.futures.ThreadPoolExecutor(arguments.parallel) as executor:
            return list(executor.map(run_case, *zip(*runs)))


def has_late_packets(record: Record) -> bool:
    late_count, total_count = (sum(int(link["downlink"][key]) for link in record["links"])
                               for key in ("late_packets", "packets"))
    return late_count > total_count / 100


def format_cell(records: list[Record], key: str = "value") -> str:
    if not records:
        return ""
    values = [record[key] for record in records]
    is_late = any(map(has_late_packets, records))
    return f"{statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f}){'!' if is_late else ''}"


def print_table(cases: list[Case], peer_names: list[str], records: list[Record]) -> None:
    print(f"| Case | Ideal | {' | '.join(peer_names)} |")
    print("|---" * (2 + len(peer_names)) + "|")
    for case in cases:
        case_records = [record for record in records if record["case"] == case.name]
        cells = [format_cell([record for record in case_records if record["peer"] == name])
                 for name in peer_names]
        print(f"| {case.name} | {case.describe_value()} | {' | '.join(cells)} |")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    cases = [case for case in list_cases() if re.search(arguments.cases, case.name)]
    records = run_cases(cases, arguments)
    (arguments.output_directory / "runs.jsonl").write_text("".join(f"{json.dumps(run)}\n" for run in records))
    print_table(cases, arguments.peers, records)


if __name__ == "__main__":
    main()
