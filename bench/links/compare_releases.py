#!/usr/bin/env python3
"""Runs one scenario alternately with several builds of the testbed, and prints each run beside the limits.

Each build supplies its own routers and consoles. The limits come from the last build."""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

from fetch_case import Report
from sharing_figures import MIN_FAIR_TIME_S, get_percentile

TESTBED = Path(__file__).resolve().parents[2] / "build/bin/rankcast-testbed"
COLUMNS = ["Build", "Result", "Failed", "Mean, s", "/ ordered", "p99 / pooled fair", "Last, s",
           "/ pooled fair", "Sent / content", "Metered", "Gbit/s per router core", "Gbit/s per core",
           "p99 lag, ms"]


def run_scenario(program: Path, arguments: list[str], report_path: Path) -> Report:
    testbed = program
    if program.name == "rankcast":
        testbed, arguments = TESTBED, [*arguments, "--rankcast", str(program.resolve())]
    report_path.unlink(missing_ok=True)
    with report_path.with_suffix(".txt").open("w") as summary:
        subprocess.run([testbed, "run", *arguments, "--report", report_path], stdout=summary, check=False)
    if not report_path.exists():
        sys.exit(f"error: {testbed} wrote no report")
    report: Report = json.loads(report_path.read_text())
    return report


def format_row(name: str, report: Report, reference: Report) -> str:
    clients = report["clients"]
    arrivals_s = [client["arrival_s"] for client in clients]
    if arrivals_s != [client["arrival_s"] for client in reference["clients"]]:
        sys.exit(f"error: {name} samples other consoles than the last build, so its limits do not apply")
    times_s = [float(client["completion_time_s"]) for client in clients]
    fair_times_s = [float(client["pooled_fair_time_s"]) for client in reference["clients"]]
    stretches = [time_s / fair_s for time_s, fair_s in zip(times_s, fair_times_s)
                 if fair_s >= MIN_FAIR_TIME_S]
    last_s = max(start_s + time_s for start_s, time_s in zip(arrivals_s, times_s)) - min(arrivals_s)
    link_classes = report["client_link_classes"].values()
    metered_share = (sum(link["bytes_received"] for link in link_classes if link["metered"])
                     / sum(link["bytes_received"] for link in link_classes))
    cpu_s = report["emulators"][0]["cpu_s"] + sum(node["cpu_s"] for node in report["nodes"])
    has_console_processes = any(client["peak_rss_mib"] for client in clients)  # Their CPU time is unknown.
    verified_gbit = sum(client["size_bytes"] for client in clients if client["outcome"] == "success") * 8e-9
    mean_s = statistics.fmean(times_s)
    cells = [name, "invalid" if report["invalid_reasons"] else "valid",
             str(sum(client["outcome"] != "success" for client in clients)),
             f"{mean_s:.1f}", f"{mean_s / float(reference['limits']['ordered_mean_s']):.3f}",
             f"{get_percentile(stretches, 0.99):.3f}" if stretches else "-",
             f"{last_s:.1f}", f"{last_s / float(reference['limits']['pooled_fair_duration_s']):.3f}",
             f"{float(report['metrics']['send_amplification']['max']):.3f}", f"{metered_share:.1%}",
             f"{report['metrics']['goodput_gbps_per_router_core']['max']:.2f}",
             "-" if has_console_processes else f"{verified_gbit / cpu_s:.2f}",
             f"{report['emulators'][0]['lags']['p99_ms']:.1f}"]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="a scenario that every build accepts")
    parser.add_argument("programs", nargs="+", type=Path,
                        help="oldest first: each a rankcast-testbed, or a rankcast for this build's testbed")
    parser.add_argument("--output-directory", type=Path, required=True, help="gets each report and summary")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--run-options", default="", help="for `run`, as in --run-options='--threads 24'")
    arguments = parser.parse_args()

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    print(f"| {' | '.join(COLUMNS)} |\n{'|---' * len(COLUMNS)}|")
    for round_index in range(arguments.rounds):
        reports = [run_scenario(program, [arguments.scenario, *arguments.run_options.split()],
                                arguments.output_directory / f"round{round_index}-build{index}.json")
                   for index, program in enumerate(arguments.programs)]
        for program, report in zip(arguments.programs, reports):
            print(format_row(str(program), report, reports[-1]), flush=True)


if __name__ == "__main__":
    main()
