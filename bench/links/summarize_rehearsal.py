#!/usr/bin/env python3
"""Prints the results of a scenario of write_rehearsal.py by kind of console, kind of region and link."""

import argparse
import itertools
import json
import math
from collections import defaultdict
from pathlib import Path

from fetch_case import Report
from sharing_figures import (MIN_FAIR_TIME_S, TCP_HEADER_FACTOR, UDP_HEADER_FACTOR, Record,
                             compute_drop_ratio, compute_required_bytes, get_group_name, get_percentile)


def compute_excess_ratio(clients: list[Record]) -> float:
    """Returns the bytes that routers sent / what headers and random loss require, minus 1."""
    completed = [client for client in clients if client["outcome"] == "success"]
    required_bytes = sum(
        compute_required_bytes(client, client["size_bytes"],
                               TCP_HEADER_FACTOR if ".tcp-" in client["name"] else UDP_HEADER_FACTOR)
        for client in completed)
    offered_bytes: int = sum(client["bytes_offered"] for client in completed)
    return offered_bytes / required_bytes - 1 if completed else math.nan


def print_clients(report: Report) -> None:
    classes = defaultdict(list, all=report["clients"])
    for index, client in itertools.product((1, 0), report["clients"]):
        classes[get_group_name(client).split(".")[index]].append(client)
    print("| Consoles | Count | Failed | Fair time < 20 s | `fair_stretch` p1 | p50 | p99 | Worst "
          "| Excess bytes |\n" + "|---" * 9 + "|")
    for name, clients in classes.items():
        stretches = [float(client["fair_stretch"]) for client in clients]
        cells = [name, len(clients), sum(client["outcome"] != "success" for client in clients),
                 sum(float(client["fair_time_s"]) < MIN_FAIR_TIME_S for client in clients),
                 *(f"{get_percentile(stretches, fraction):.3f}" for fraction in (0.01, 0.5, 0.99, 1)),
                 f"{compute_excess_ratio(clients):.1%}"]
        print("|", " | ".join(map(str, cells)), "|")


def compute_peak_loads(report: Report) -> list[float]:
    """Returns the peak of the offered load / capacity of each port and aggregation link.

    A console offers the capacity of its access links during its fair time. An aggregation link passes at
    most its own capacity on to the port."""
    links = report["shared_links"]
    ports = {link["router"]: link for link in links if link["kind"] == "egress"}
    offered_mbps: list[defaultdict[int, float]] = [defaultdict(float) for _ in links]  # By second.
    for client in report["clients"]:
        end_s = min(client["arrival_s"] + float(client["fair_time_s"]), report["end_s"])
        for interface in client["interfaces"]:
            series = offered_mbps[
                interface.get("shared_link_index", ports[interface["router"]]["link_index"])]
            for second in range(round(client["arrival_s"]), round(end_s)):
                series[second] += interface["capacity_mbps"] / (1 - interface["loss_rate"])
    for link, series in zip(links, offered_mbps):
        if link["kind"] == "shared":
            port_series = offered_mbps[ports[link["router"]]["link_index"]]
            for second, rate_mbps in series.items():
                port_series[second] += min(rate_mbps, link["downlink_mbps"])
    return [max(series.values(), default=0) / link["downlink_mbps"]
            for link, series in zip(links, offered_mbps)]


def print_links(report: Report) -> None:
    classes = defaultdict(list)
    for link, peak_load in zip(report["shared_links"], compute_peak_loads(report)):
        classes[link["link_class"]].append({**link, "peak_load": peak_load})
    print("| Links | Count | Median peak of offered / capacity | Median utilization | Drops |\n"
          + "|---" * 5 + "|")
    for name, links in classes.items():
        utilizations = [link["utilization"] for link in links if link["utilization"] is not None]
        peak_load = get_percentile((link["peak_load"] for link in links), 0.5)
        print(f"| {name} | {len(links)} | {peak_load:.2f} | {get_percentile(utilizations, 0.5):.1%} "
              f"| {compute_drop_ratio(links, 0, report['end_s']):.1%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the --report of `run`, `simulate` or `merge`")
    report = json.loads(parser.parse_args().report.read_text())
    print_clients(report)
    print()
    print_links(report)


if __name__ == "__main__":
    main()
