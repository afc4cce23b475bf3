"""The suites of sweep_sharing.py. Each builds the scenarios of one seed, and evaluates their reports."""

import math
import statistics
from collections.abc import Callable
from copy import deepcopy
from dataclasses import dataclass, field

from fetch_case import Report
from mixed_routers import (MAX_RATE_MBPS, MIN_RATE_MBPS, Mixer, make_mixture, sample_console_count,
                           start_population)
from population import Limits, Population, make_access, make_bottleneck, make_interface, share_link
from sharing_figures import (INTERVALS_PER_SECOND, collect_stretches, compute_drop_ratio,
                             compute_excess_amplification, compute_mean_rate_bps, get_metric, get_percentile,
                             list_clients, sum_series)

Figures = dict[str, float]

# Suites that compare rates give every console more content than it can fetch in this time.
ENDLESS_RUN_S = 45
CONVERGENCE_S = 10
FAULT_START_S = 12
FAULT_END_S = 27
REACTION_S = 2
STALL_S = 0.025


@dataclass(frozen=True)
class Suite:
    """`build` returns the scenario, and then any with which it is compared. `goals` has inclusive limits."""

    build: Callable[[int, Limits], list[Population]]
    measure: Callable[[Population, list[Report]], Figures]
    goals: dict[str, tuple[float, float]] = field(default_factory=dict)
    has_complete_fetches: bool = True


def measure_queues(report: Report) -> Figures:
    return {"max drops": get_metric(report, "congestion_drop_ratio", "max"),
            "p95 queue, ms": get_metric(report, "queue_delay_p95_ms", "p95")}


def measure_mixture(population: Population, reports: list[Report]) -> Figures:
    stretches = collect_stretches(population, reports[0])["all"]
    return {"long fetches": len(stretches) / population.console_count,
            "p50": get_percentile(stretches, 0.5), "p99": get_percentile(stretches, 0.99),
            "send amplification": get_metric(reports[0], "send_amplification", "max"),
            "sent / required": compute_excess_amplification(population, reports[0]),
            **measure_queues(reports[0]),
            "failed": get_metric(reports[0], "unexpected_result_count", "max")}


def compute_slowdowns(report: Report, reference: Report) -> list[float]:
    times_s = {client["name"]: float(client["completion_time_s"]) for client in report["clients"]}
    return [times_s[client["name"]] / float(client["completion_time_s"]) for client in reference["clients"]]


def measure_slowdown(_population: Population, reports: list[Report]) -> Figures:
    """Compares the consoles of the second report with the same consoles in the first."""
    slowdowns = compute_slowdowns(*reports)
    return {"mean slowdown": statistics.mean(slowdowns), "p99 slowdown": get_percentile(slowdowns, 0.99)}


def build_isolation(seed: int, limits: Limits) -> list[Population]:
    """A few consoles on private links or one shared link, beside a mixture and alone. No port is limited."""
    population = start_population("isolation", seed, [1, 1, 1, 2, 4])
    mixer = Mixer(population)
    add_kind = mixer.random.choice([mixer.add_private, mixer.add_private, mixer.add_policed,
                                    mixer.add_two_links, mixer.add_aggregated])
    count = mixer.random.randint(3, 8) if add_kind == mixer.add_aggregated else mixer.random.randint(1, 4)
    add_kind(count, mixer.sampler.sample_range(1, max(1, limits.total_mbps / 2 / count)))
    alone = deepcopy(population)
    observed_group_count = len(population.groups)
    mixer.add_consoles(sample_console_count(population, limits), limits.total_mbps / 2)
    for group in population.groups[observed_group_count:]:
        group.duration_s = 1.3 * population.duration_s
    return [population, alone]


def start_endless_population(name: str, seed: int, router_counts: list[int]) -> Population:
    population = start_population(name, seed, router_counts)
    population.arrival_span_s, population.timeout_s = 2, ENDLESS_RUN_S
    return population


def build_competition(seed: int, limits: Limits) -> list[Population]:
    """Any six consecutive seeds cover both algorithms under the three queues."""
    population = start_endless_population("competition", seed, [1])
    sampler = population.sampler
    algorithm, queue = ["cubic", "bbr"][seed % 2], ["fifo", "codel", "pie"][seed % 3]
    count = round(sampler.sample_range(1, min(100, limits.console_count)))
    flow_count = round(sampler.sample_range(1, 20))
    link_mbps = min(limits.total_mbps, (count + flow_count) * sampler.sample_range(1, 20))
    shared_class = population.add_link_class("shared", make_bottleneck(
        sampler, link_mbps, queue=queue, tcp_flow_count=flow_count, tcp_algorithm=algorithm))
    access = make_access(sampler, 1.2 * link_mbps, loss_rate=sampler.random.choice([0, [0.01, 0.08]]))
    interface = make_interface(population.add_link_class("access", access)) | share_link(shared_class, count)
    group = population.add_group(count, link_mbps / count, [interface],
                                 f"{queue}-beside-{flow_count}-{algorithm}-")
    group.duration_s = 1.5 * ENDLESS_RUN_S
    return [population]


def measure_competition(population: Population, reports: list[Report]) -> Figures:
    link = reports[0]["shared_links"][0]
    flow_count = population.link_classes[link["link_class"]]["tcp_flow_count"]
    count = population.console_count
    share_bytes = link["downlink_mbps"] * 125_000 * (ENDLESS_RUN_S - CONVERGENCE_S) / (count + flow_count)
    console_bytes, tcp_bytes = (sum_series(link, name, CONVERGENCE_S, ENDLESS_RUN_S)
                                for name in ("transmitted_bytes", "tcp_flow_bytes"))
    return {"shares per console": console_bytes / count / share_bytes,
            "shares per TCP flow": tcp_bytes / flow_count / share_bytes, **measure_queues(reports[0])}


def build_minority(seed: int, limits: Limits) -> list[Population]:
    """On one link, up to a fifth of the consoles have no UDP (even seeds) or four routers (odd seeds)."""
    has_tcp = seed % 2 == 0
    population = start_endless_population("minority", seed, [1, 1, 4] if has_tcp else [4])
    sampler = population.sampler
    count = round(sampler.sample_range(4, max(4, min(100, limits.console_count))))
    minority_count = sampler.random.randint(1, max(1, count // 5))
    share_mbps = min(limits.total_mbps / count, sampler.sample_range(1, 10))
    queue = sampler.random.choice(["fifo", "fifo", "codel", "pie"])
    shared_keys = share_link(
        population.add_link_class("shared", make_bottleneck(sampler, count * share_mbps, queue=queue)), count)
    access = make_access(sampler, share_mbps * sampler.sample_range(4, 20))
    access_class = population.add_link_class("access", access)
    population.add_group(count - minority_count, share_mbps, [make_interface(access_class) | shared_keys],
                         queue, "majority")
    interface = (make_interface(population.add_link_class("access", access | {"udp": "blocked"})) if has_tcp
                 else make_interface(access_class, 4))
    population.add_group(minority_count, share_mbps, [interface | shared_keys],
                         "tcp" if has_tcp else "four-routers", "minority")
    population.duration_s = 3 * ENDLESS_RUN_S
    return [population]


def measure_minority(population: Population, reports: list[Report]) -> Figures:
    minority_bps, mean_bps = (
        compute_mean_rate_bps(clients, ENDLESS_RUN_S)
        for clients in (list_clients(population, reports[0], "minority"), reports[0]["clients"]))
    kind = "over TCP" if "tcp" in population.groups[-1].classes else "with four routers"
    return {f"shares {kind}": minority_bps / mean_bps, **measure_queues(reports[0])}


def fill_ports(name: str, seed: int, limits: Limits) -> Population:
    """Consoles with one or two links list all of three or four routers, and fill their ports."""
    population = start_endless_population(name, seed, [3, 4])
    sampler, router_count = population.sampler, population.router_count
    count = max(4 * router_count, sample_console_count(population, limits))
    share_mbps = min(limits.total_mbps / count, sampler.sample_range(1, 10))
    population.set_port(count * share_mbps / router_count)
    access = make_access(sampler, share_mbps * sampler.sample_range(1.5, 10))
    access_class = population.add_link_class("access", access)
    interfaces = [make_interface(access_class, router_count)] * sampler.random.randint(1, 2)
    population.add_group(count, share_mbps, interfaces, f"links{len(interfaces)}-")
    population.duration_s = 2 * ENDLESS_RUN_S
    return population


def build_slow_port(seed: int, limits: Limits) -> list[Population]:
    population = fill_ports("slow-port", seed, limits)
    population.add_fault("set_rate", FAULT_START_S, indices=[0], egress=True, rate_multiplier=0.05,
                         duration_s=FAULT_END_S - FAULT_START_S)
    return [population]


def measure_slow_port(_population: Population, reports: list[Report]) -> Figures:
    """The port has recovered at the start of the first second in which it carries 90% of the ports' mean."""
    ports = reports[0]["shared_links"]
    recovery_s = math.inf
    for index in reversed(range(INTERVALS_PER_SECOND * (ENDLESS_RUN_S - FAULT_END_S - 1))):
        start_s = FAULT_END_S + index / INTERVALS_PER_SECOND
        loads = [sum_series(port, "transmitted_bytes", start_s, start_s + 1) for port in ports]
        if loads[0] >= 0.9 * statistics.mean(loads):
            recovery_s = start_s - FAULT_END_S
    start_s = FAULT_START_S + REACTION_S
    return {"drops of the slow port": compute_drop_ratio(ports[:1], start_s, FAULT_END_S),
            "drops of the others": compute_drop_ratio(ports[1:], start_s, FAULT_END_S),
            "recovery, s": recovery_s, "utilization": get_metric(reports[0], "link_utilization", "mean")}


def build_stalls(seed: int, limits: Limits) -> list[Population]:
    """The routers, the consoles or both stop together, after gaps of up to 0.2 to 2 s."""
    population = fill_ports("stalls", seed, limits)
    random, max_gap_s = population.sampler.random, population.sampler.sample_range(0.2, 2)
    groups = random.choice([["edge"], [population.groups[0].name], ["edge", population.groups[0].name]])
    time_s = float(FAULT_START_S)
    while time_s < ENDLESS_RUN_S:
        for group in groups:
            population.add_fault("pause", time_s, group, duration_s=STALL_S)
        time_s += 2 * STALL_S + random.uniform(0, max_gap_s)
    return [population]


def measure_stalls(_population: Population, reports: list[Report]) -> Figures:
    return {"drops": max(compute_drop_ratio([port], FAULT_START_S + REACTION_S, ENDLESS_RUN_S)
                         for port in reports[0]["shared_links"]),
            "utilization": get_metric(reports[0], "link_utilization", "mean")}


def build_private(seed: int, limits: Limits) -> list[Population]:
    """One rate class on one router. The second scenario, for --reference, has only the keys of 0.1.0."""
    population = start_population("private", seed, [1])
    sampler = population.sampler
    rate_mbps = sampler.sample_range(MIN_RATE_MBPS, min(MAX_RATE_MBPS, limits.total_mbps))
    max_count = max(1, min(limits.console_count, limits.total_mbps / rate_mbps))
    count = round(sampler.sample_range(1, max_count))
    interface = make_interface(population.add_link_class("access", make_access(sampler, rate_mbps)))
    population.add_group(count, rate_mbps, [interface], "private")
    reference = deepcopy(population)
    reference.name, reference.has_clock_errors = "reference", False
    return [population, reference]


DROP_GOAL = (0, 0.05)
SUITES = {
    "mixed": Suite(lambda seed, limits: [make_mixture(seed, limits)], measure_mixture,
                   {"p50": (0, 1.1), "p99": (0, 1.25), "sent / required": (0, 1.02), "failed": (0, 0)}),
    "isolation": Suite(build_isolation, measure_slowdown, {"mean slowdown": (0, 1.02)}),
    "competition": Suite(build_competition, measure_competition,
                         {"shares per console": (0.5, 2), "shares per TCP flow": (0.5, 2)}, False),
    "minority": Suite(build_minority, measure_minority,
                      {"shares over TCP": (0.8, 1.2), "shares with four routers": (0.8, 1.2)}, False),
    "slow-port": Suite(build_slow_port, measure_slow_port,
                       {"drops of the slow port": DROP_GOAL, "drops of the others": DROP_GOAL,
                        "recovery, s": (0, 10)}, False),
    "stalls": Suite(build_stalls, measure_stalls, {"drops": DROP_GOAL}, False),
    "private": Suite(build_private, measure_slowdown, {"mean slowdown": (0, 1.01)}),
}
