#!/usr/bin/python3
"""Simulates rankcast beside its baselines, and prints the worst of 3 seeds. Run scripts/build first."""

import concurrent.futures
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Callable

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
SEEDS = (1, 2, 3)
ANSWER_POLICIES = ["unmixed_forwarding", "counter_rule", "full_rank_only", "uncoded_multipath", "rankcast"]
LINK_FAILURE = '[[faults]]\naction = "link_down"\ngroup = "console"\ninterface_index = 0\nat_s = 3\n'

Report = dict[str, Any]


def load_scenario(name: str, *substitutions: tuple[str, str]) -> str:
    text = (ROOT_DIRECTORY / "scenarios" / f"{name}.toml").read_text()
    for pattern, replacement in substitutions:
        text, count = re.subn(pattern, replacement, text)
        if count == 0:
            raise ValueError(f"scenario {name} does not match {pattern!r}")
    return text


def simulate_scenario(text: str, baseline: str, seed: int) -> Report:
    if baseline != "rankcast":
        text = text.replace("[run]", f'[run]\nbaseline = "{baseline}"')
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "scenario.toml").write_text(text)
        process = subprocess.run(
            [ROOT_DIRECTORY / "build/bin/rankcast-testbed", "simulate", "scenario.toml", f"--seed={seed}",
             "--report=report.json", "--payload=omitted", "--threads=1"],
            cwd=directory, capture_output=True, text=True)
        if process.returncode not in (0, 1):
            raise RuntimeError(f"the simulation has exited with code {process.returncode}: {process.stderr}")
        return dict(json.loads(Path(directory, "report.json").read_text()))


def get_worst_value(reports: list[Report], metric: str) -> float:
    return max(float(report["metrics"][metric]["max"]) for report in reports)


def format_rank_waste(reports: list[Report]) -> str:
    stretch = get_worst_value(reports, "stretch")
    return f"{stretch:.2f} / {get_worst_value(reports, 'non_innovative_ratio'):.2%}"


def format_pause(reports: list[Report]) -> str:
    """The upstream is paused from second 10 to second 20."""
    def get_packet_rates(report: Report, begin_s: int, end_s: int) -> list[float]:
        step = round(1 / report["series"]["interval_s"])
        counts = report["series"]["client_packets_sent"]
        return [sum(counts[second * step:(second + 1) * step]) / len(report["clients"])
                for second in range(begin_s, end_s)]

    entry_count = max(max(report["series"]["pending_entries"]) for report in reports)
    steady_rate = min(sum(get_packet_rates(report, 5, 10)) / 5 for report in reports)
    peak_rate = max(max(get_packet_rates(report, 10, 20)) for report in reports)
    return f"{entry_count:.0f} / {steady_rate:.0f} / {peak_rate:.0f} / {format_rank_waste(reports)}"


def print_table(title: str, scenarios: dict[str, str], baselines: list[str],
                format_cell: Callable[[list[Report]], str]) -> None:
    print(f"\n| {title} | {' | '.join(baselines)} |\n{'|---' * (len(baselines) + 1)}|")
    with concurrent.futures.ThreadPoolExecutor(max_workers=6) as executor:
        for name, text in scenarios.items():
            cells = [executor.map(simulate_scenario, [text] * len(SEEDS), [baseline] * len(SEEDS), SEEDS)
                     for baseline in baselines]
            print(f"| {name} | {' | '.join(format_cell(list(reports)) for reports in cells)} |", flush=True)


def main() -> None:
    two_paths = (r'.*router_group = "edge_[cd]".*\n', "")
    uneven_paths = ("downlink_mbps = 25", "downlink_mbps = [2, 100]")
    print_table("Stretch / rank waste", {
        "Shared parent, 2 paths": load_scenario("shared-parent", two_paths),
        "Shared parent, 4 paths": load_scenario("shared-parent"),
        "The same, origins are the bottleneck": load_scenario("shared-parent", ("_mbps = 400", "_mbps = 20")),
        "The same, one link fails": load_scenario("shared-parent") + LINK_FAILURE,
        "4 paths of 2 to 100 Mbit/s": load_scenario("shared-parent", uneven_paths),
        "The same, 5 MB": load_scenario("shared-parent", uneven_paths, ("100_000_000", "5_000_000")),
        "Butterfly": load_scenario("butterfly"),
        "Butterfly, 5% loss, uneven delays":
            load_scenario("butterfly", ("rtt_ms = 10", "rtt_ms = [5, 60]\nloss_rate = 0.05")),
    }, ANSWER_POLICIES, format_rank_waste)
    print_table("Peak PIT entries / client packets per second, steady / paused / stretch / rank waste",
                {f"{count} consoles": load_scenario("upstream-pause", ("count = 100", f"count = {count}"))
                 for count in (3, 30)}, ["per_request_timers", "rankcast"], format_pause)


if __name__ == "__main__":
    main()
