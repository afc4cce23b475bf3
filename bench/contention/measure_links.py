"""Measures one console or router beside the kernel's TCP on seeded links, and prints a Markdown table.

Each cell has the rate in equal shares, and the 95th percentile of the link's queueing delay. A link is
`starved` below 0.7 times the smaller of one share and what a BBR flow gets in its place. It is `excessive` if
it has no random loss, and TCP loses over 2 shares. A ! marks a run in which the emulated link has delivered
over 1% of its packets over 5 ms late. The exit code is 1 if a run without a ! misses a goal.
"""

import argparse
import concurrent.futures
import copy
import dataclasses
import functools
import signal
import tempfile
from pathlib import Path

from compare_peers import has_late_packets
from link_case import LinkCase, LinkRun, sample_link_case
from peers import RANKCAST, Content
from topology import BUILD_DIRECTORY

MIN_SHARE_RATIO = 0.7
MAX_TAKEN_SHARES = 2


@dataclasses.dataclass(frozen=True)
class LinkResult:
    run: LinkRun
    miss: str = ""  # "failed", "starved" or "excessive".
    reference: str = ""

    @property
    def is_late(self) -> bool:
        return has_late_packets(self.run.counters)

    def format_cell(self) -> str:
        queue_delay_ms = self.run.counters["links"][0]["downlink"]["queue_delay_p95_ms"]
        rate = f"{self.run.subject_shares:.2f}{'!' if self.is_late else ''}"
        return ", ".join(filter(None, [rate, f"{queue_delay_ms:.0f} ms", self.reference,
                                       self.miss and f"**{self.miss}**"]))


def measure_case(case: LinkCase, binary_paths: list[Path], content: Content,
                 log_path: Path) -> list[LinkResult]:
    """Runs a reference only if the goal depends on it."""

    @functools.cache
    def measure_reference(subject: str) -> LinkRun:
        return case.measure_run(subject, content, log_path)

    def evaluate_run(run: LinkRun) -> LinkResult:
        if run.counters["failure_count"]:
            return LinkResult(run, "failed")
        if run.subject_shares < MIN_SHARE_RATIO:
            bbr_shares = measure_reference("bbr").subject_shares
            is_starved = run.subject_shares < MIN_SHARE_RATIO * bbr_shares
            return LinkResult(run, "starved" if is_starved else "", f"BBR gets {bbr_shares:.2f}")
        if run.subject_shares > MAX_TAKEN_SHARES and case.flow_count > 1 and not case.link.loss_rate:
            taken_shares = measure_reference("none").tcp_shares - run.tcp_shares
            is_excessive = taken_shares > MAX_TAKEN_SHARES
            return LinkResult(run, "excessive" if is_excessive else "", f"TCP loses {taken_shares:.2f}")
        return LinkResult(run)

    results = []
    for binary_path in binary_paths:
        program_content = copy.copy(content)
        program_content.binary_path = binary_path.resolve()
        results.append(evaluate_run(case.measure_run("rankcast", program_content, log_path)))
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/contention/run_links", description=__doc__)
    parser.add_argument("binary_paths", nargs="*", type=Path, default=[RANKCAST], metavar="RANKCAST",
                        help="rankcast programs, which run alternately; default: that of this checkout")
    parser.add_argument("--seeds", nargs="+", type=int, default=range(1, 49),
                        help="each selects a link; default: 1 to 48")
    parser.add_argument("--max-mbps", type=float, default=1000, help="the highest link rate; default: 1000")
    parser.add_argument("--parallel", type=int, default=1,
                        help="simultaneous runs; allow one core for each 200 Mbit/s")
    parser.add_argument("--log", type=Path, default=BUILD_DIRECTORY / "bench/link-processes.log",
                        help="receives the output of the processes")
    arguments = parser.parse_args()
    if not arguments.max_mbps >= 5 or arguments.parallel < 1:
        parser.error("--max-mbps must be at least 5, and --parallel at least 1")
    return arguments


def print_summary(rows: list[list[LinkResult]]) -> None:
    for miss in ("failed", "starved", "excessive"):
        cells = [f"{sum(result.miss == miss for result in column)} of {len(column)}" for column in zip(*rows)]
        print(f"| | {miss} | {' | '.join(cells)} |")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    cases = [sample_link_case(seed, arguments.max_mbps) for seed in arguments.seeds]
    binary_paths = arguments.binary_paths
    arguments.log.write_text("")
    rows = []
    with (tempfile.TemporaryDirectory() as directory,
          concurrent.futures.ThreadPoolExecutor(arguments.parallel) as executor):
        contents = {size: Content(Path(directory, str(size)), size, arguments.log, binary_paths[0].resolve())
                    for size in {case.size_bytes for case in cases}}
        print(f"| Seed | Link | {' | '.join(map(str, binary_paths))} |\n{'|---' * (len(binary_paths) + 2)}|")
        futures = [executor.submit(measure_case, case, binary_paths, contents[case.size_bytes], arguments.log)
                   for case in cases]
        for case, future in zip(cases, futures):
            row = future.result()
            cells = " | ".join(result.format_cell() for result in row)
            print(f"| {case.seed} | {case.describe_parameters()} | {cells} |", flush=True)
            rows.append(row)
    print_summary(rows)
    raise SystemExit(any(result.miss and not result.is_late for row in rows for result in row))


if __name__ == "__main__":
    main()
