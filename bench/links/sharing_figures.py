"""The figures that sweep_sharing.py derives from a report of rankcast-testbed."""

import math
import statistics
from collections.abc import Iterable
from typing import Any

from fetch_case import Report
from population import Population

MIN_FAIR_TIME_S = 20
INTERVALS_PER_SECOND = 2

# IP bytes per content byte without loss, over UDP and over TCP with TLS.
UDP_HEADER_FACTOR = 1.043
TCP_HEADER_FACTOR = 1.058

Record = dict[str, Any]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    """Returns the nearest-rank percentile, or NaN without values."""
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.nan


def get_group_name(client: Record) -> str:
    return str(client["name"].rpartition("-")[0])


def list_clients(population: Population, report: Report, class_name: str) -> list[Record]:
    names = {group.name for group in population.groups if class_name in group.classes}
    return [client for client in report["clients"] if get_group_name(client) in names]


def collect_stretches(population: Population, report: Report) -> dict[str, list[float]]:
    """Returns the fair_stretch of each long fetch, under "all" and under each of its classes."""
    classes = {group.name: group.classes for group in population.groups}
    stretches: dict[str, list[float]] = {"all": []}
    for client in report["clients"]:
        if float(client["fair_time_s"]) >= MIN_FAIR_TIME_S:
            for class_name in ("all", *classes[get_group_name(client)]):
                stretches.setdefault(class_name, []).append(float(client["fair_stretch"]))
    return stretches


def compute_required_bytes(client: Record, size_bytes: int, header_factor: float) -> float:
    """Returns what routers must send, if each interface carries the part of the content that it did carry."""
    interfaces = client["interfaces"]
    sent_bytes = sum(interface["bytes_received"] / (1 - interface["loss_rate"]) for interface in interfaces)
    received_bytes = sum(interface["bytes_received"] for interface in interfaces)
    return float(size_bytes * header_factor * sent_bytes / received_bytes)


def compute_excess_amplification(population: Population, report: Report) -> float:
    """Returns send_amplification / what headers and random loss require, over the completed fetches."""
    groups = {group.name: group for group in population.groups}
    offered_bytes = required_bytes = 0.0
    for client in report["clients"]:
        if client["outcome"] == "success":
            group = groups[get_group_name(client)]
            offered_bytes += client["bytes_offered"]
            required_bytes += compute_required_bytes(
                client, population.get_size_bytes(group),
                TCP_HEADER_FACTOR if "tcp" in group.classes else UDP_HEADER_FACTOR)
    return offered_bytes / required_bytes if required_bytes else math.nan


def sum_series(link: Record, series_name: str, start_s: float, end_s: float) -> float:
    values = [0] * link["first_interval_index"] + link[series_name]
    return float(sum(values[round(INTERVALS_PER_SECOND * start_s):round(INTERVALS_PER_SECOND * end_s)]))


def compute_drop_ratio(links: list[Record], start_s: float, end_s: float) -> float:
    dropped_count, offered_count = (sum(sum_series(link, name, start_s, end_s) for link in links)
                                    for name in ("dropped_counts", "offered_counts"))
    return dropped_count / offered_count if offered_count else math.nan


def compute_mean_rate_bps(clients: list[Record], end_s: float) -> float:
    """Returns the mean rate at which `clients` received, from each one's arrival to its end or `end_s`."""
    return statistics.fmean(
        8 * sum(interface["bytes_received"] for interface in client["interfaces"])
        / min(float(client["completion_time_s"]), end_s - client["arrival_s"])
        for client in clients)


def get_metric(report: Report, name: str, statistic: str) -> float:
    return float(report["metrics"][name].get(statistic, math.nan))
