"""Seeded crowds of consoles behind one bottleneck, and the goals for them."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from fetch_case import BACKBONE, Link, format_document
from link_classes import LinkSampler

FETCH_DURATION_S = 30
MAX_LINK_MBPS = 1000
MAX_ACCESS_MBPS = 1000


class Crowd:
    """Consoles with equal objects on one FIFO link, which is an egress link or a shared link. Each case then
    changes some of the attributes."""

    def __init__(self, name: str, seed: int, max_count: int) -> None:
        self.name, self.seed, self.max_count = name, seed, max_count
        self.sampler = LinkSampler(f"{name} {seed}")
        sample_range, random = self.sampler.sample_range, self.sampler.random
        self.count = round(sample_range(2, max_count))
        self.link_count = 1
        self.offered_load = sample_range(1.2, 40)
        self.share_mbps = sample_range(
            1, max(1, min(50, MAX_LINK_MBPS / self.count, MAX_ACCESS_MBPS / self.offered_load)))
        self.duration_s: float = FETCH_DURATION_S
        self.arrival_span_s = sample_range(3, 15)
        self.is_egress = random.random() < 0.5
        loss_rate = random.choice([0, *(sample_range(0.01, 0.1) for _ in range(3))])
        self.access: Link = {
            "rtt_ms": random.choice([[8, 148], sample_range(8, 148)]),
            "loss_rate": random.choice([[loss_rate / 8, loss_rate], loss_rate]) if loss_rate else 0}
        self.bottleneck: Link = {"rtt_ms": 2, "buffer_ms": sample_range(20, 200)}
        self.router_count = 1
        self.outside_count = 0
        self.faults: list[dict[str, Any]] = []

    @property
    def link_mbps(self) -> float:
        return round(self.count * self.share_mbps, 3)

    def describe_parameters(self) -> str:
        return (f"{self.link_count} x {self.count} consoles, {self.link_mbps:.1f} Mbit/s "
                f"{'egress' if self.is_egress else 'shared'}, offered {self.offered_load:.1f}x, "
                f"RTT {self.access['rtt_ms']} ms, loss {self.access['loss_rate']}, "
                f"buffer {self.bottleneck['buffer_ms']:.0f} ms")

    def make_link_classes(self) -> dict[str, Link]:
        access_mbps = round(self.share_mbps * self.offered_load, 3)
        # The mean of this log-uniform range is access_mbps.
        access_range = [0.6 * access_mbps, 1.55 * access_mbps] if self.offered_load >= 2 else access_mbps
        return {
            "backbone": BACKBONE,
            "bottleneck": {"downlink_mbps": self.link_mbps, "uplink_mbps": self.link_mbps} | self.bottleneck,
            "access": {"downlink_mbps": access_range, "uplink_mbps": access_mbps / 5} | self.access,
            "outside": {"downlink_mbps": [10, 40], "uplink_mbps": 5} | self.access,
        }

    def make_client_groups(self, has_crowd: bool) -> list[dict[str, Any]]:
        """The outside group is first, so that its samples do not depend on has_crowd."""
        interface: dict[str, Any] = {"link_class": "access", "router_group": "edge"}
        if not self.is_egress:
            interface |= {"shared_link_class": "bottleneck", "clients_per_shared_link": self.count,
                          "shared_across_routers": self.router_count > 1}
        groups = [("outside", self.outside_count, {"link_class": "outside", "router_group": "edge"}),
                  ("crowd", self.count * self.link_count if has_crowd else 0, interface)]
        return [{"name": name, "count": count, "content": name, "interfaces": [group_interface],
                 "arrival": {"end_s": self.arrival_span_s}}
                for name, count, group_interface in groups if count > 0]

    def format_scenario(self, has_crowd: bool = True) -> str:
        edge = {"name": "edge", "role": "router", "count": self.router_count}
        contents = [{"name": "crowd", "size_bytes": int(self.share_mbps * 125e3 * self.duration_s)}]
        if self.outside_count:
            contents.append({"name": "outside", "size_bytes": 50_000_000})
        scenario = {
            "schema_version": 1,
            "name": self.name,
            "description": self.describe_parameters(),
            "seed": self.seed,
            "run": {"cores": 4, "timeout_s": 20 * self.duration_s},
            "link_classes": self.make_link_classes(),
            "node_groups": [{"name": "origin", "role": "origin", "count": 1},
                            edge | ({"egress_link_class": "bottleneck"} if self.is_egress else {})],
            "links": [{"downstream": "edge", "upstream": "origin", "link_class": "backbone"}],
            "content": contents,
            "client_groups": self.make_client_groups(has_crowd),
            "faults": self.faults,
        }
        return format_document(scenario)


def set_bottleneck(**keys: Any) -> Callable[[Crowd], None]:
    return lambda crowd: crowd.bottleneck.update(keys)


def add_policer(crowd: Crowd) -> None:
    burst_bytes = max(15_000, crowd.link_mbps * 125 * crowd.sampler.sample_range(10, 200))
    crowd.bottleneck |= {"downlink_mbps": 10 * crowd.link_mbps, "policer_mbps": crowd.link_mbps,
                         "policer_burst_bytes": round(burst_bytes)}


def add_ecn(crowd: Crowd) -> None:
    crowd.bottleneck |= {"queue": crowd.sampler.random.choice(["codel", "pie", "fq_codel"]), "ecn": True}


def add_jitter(crowd: Crowd) -> None:
    crowd.access["jitter_ms"] = crowd.sampler.sample_range(2, 30)


def add_capacity_steps(crowd: Crowd) -> None:
    crowd.is_egress = True
    for at_s, multiplier in ((10, crowd.sampler.sample_range(0.25, 0.7)),
                             (22, crowd.sampler.sample_range(1.3, 3))):
        crowd.faults.append({"action": "set_rate", "group": "edge", "egress": True, "at_s": at_s,
                             "duration_s": 6, "rate_multiplier": multiplier})


def add_second_router(crowd: Crowd) -> None:
    crowd.is_egress, crowd.router_count, crowd.count = False, 2, max(crowd.count, 6)


def divide_into_links(crowd: Crowd) -> None:
    crowd.is_egress, crowd.outside_count = False, 8
    crowd.link_count = crowd.sampler.random.randint(24, 48)
    crowd.count = round(crowd.sampler.sample_range(2, max(2, crowd.max_count / crowd.link_count)))
    crowd.share_mbps = max(1, min(crowd.share_mbps, MAX_LINK_MBPS / (crowd.count * crowd.link_count)))


def divide_into_unequal_links(crowd: Crowd) -> None:
    divide_into_links(crowd)
    crowd.link_count = crowd.sampler.random.randint(2, 8)
    crowd.count = round(crowd.sampler.sample_range(2, max(2, crowd.max_count / crowd.link_count)))
    crowd.share_mbps = max(2, min(crowd.share_mbps, MAX_LINK_MBPS / (crowd.count * crowd.link_count)))
    crowd.bottleneck["downlink_mbps"] = [crowd.link_mbps / 2, 3 * crowd.link_mbps]


def police_each_console(crowd: Crowd) -> None:
    """No link is shared, but each console uses only a part of its link rate, as behind a bottleneck."""
    crowd.access |= {"downlink_mbps": 10 * crowd.share_mbps, "policer_burst_bytes": 60_000,
                     "policer_mbps": [crowd.share_mbps / 3, 3 * crowd.share_mbps]}
    crowd.bottleneck["downlink_mbps"] = 20 * crowd.link_mbps


def reduce_shares(crowd: Crowd) -> None:
    crowd.count = max(crowd.count, 10)
    crowd.share_mbps = crowd.sampler.sample_range(0.1, 1)
    crowd.offered_load = crowd.sampler.sample_range(2, 100) / crowd.share_mbps
    crowd.duration_s *= 3


def start_together(crowd: Crowd) -> None:
    crowd.arrival_span_s = 1
    crowd.count = round(crowd.sampler.sample_range(max(2, crowd.max_count / 20), crowd.max_count))
    crowd.share_mbps = crowd.sampler.sample_range(0.1, min(5, MAX_LINK_MBPS / crowd.count))
    crowd.offered_load = crowd.sampler.sample_range(10, 300) / crowd.share_mbps


@dataclass(frozen=True)
class Case:
    """Each goal is an upper limit, but that of the utilization is a lower limit."""

    goals: dict[str, float]
    change_crowd: Callable[[Crowd], None]


FIFO_GOALS = {"utilization": 0.98, "drops": 0.01, "p95 queue, ms": 30, "p99 fair stretch": 1.2}
ADVERSE_GOALS = {"drops": 0.05, "p99 fair stretch": 1.4}
OVERLOAD_GOALS = {"drops": 0.1, "failed fetches": 0}

CASES = {
    "fifo": Case(FIFO_GOALS, set_bottleneck()),
    "shallow-buffer": Case(ADVERSE_GOALS, set_bottleneck(buffer_ms=5)),
    "policer": Case(ADVERSE_GOALS, add_policer),
    "codel": Case(ADVERSE_GOALS, set_bottleneck(queue="codel")),
    "pie": Case(ADVERSE_GOALS, set_bottleneck(queue="pie")),
    "fq-codel": Case(ADVERSE_GOALS, set_bottleneck(queue="fq_codel")),
    "ecn": Case(ADVERSE_GOALS, add_ecn),
    "jitter": Case(ADVERSE_GOALS, add_jitter),
    "capacity-steps": Case(ADVERSE_GOALS, add_capacity_steps),
    "two-routers": Case(ADVERSE_GOALS, add_second_router),
    "many-links": Case(ADVERSE_GOALS | {"outside slowdown": 1.02}, divide_into_links),
    "unequal-links": Case(ADVERSE_GOALS | {"outside slowdown": 1.02}, divide_into_unequal_links),
    "private-policers": Case(ADVERSE_GOALS, police_each_console),
    "small-shares": Case(OVERLOAD_GOALS, reduce_shares),
    "same-second": Case(OVERLOAD_GOALS, start_together),
}


def make_crowd(case_name: str, seed: int, max_count: int) -> Crowd:
    crowd = Crowd(case_name, seed, max_count)
    CASES[case_name].change_crowd(crowd)
    return crowd
