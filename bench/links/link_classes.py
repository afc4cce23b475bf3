"""Seeded access links, in the keys of a scenario's link class."""

import math
from collections.abc import Callable
from random import Random

from fetch_case import Link


class LinkSampler:
    """Samples a lossy link with one round trip of buffer. Each link class then changes some of its keys."""

    def __init__(self, seed: str) -> None:
        self.random = Random(seed)
        self.rate_mbps = self.sample_range(0.5, 500)
        self.rtt_ms = self.sample_range(2, 150)

    def sample_range(self, low: float, high: float) -> float:
        return round(math.exp(self.random.uniform(math.log(low), math.log(high))), 4)

    def sample_link(self, class_name: str) -> Link:
        link: Link = {"downlink_mbps": self.rate_mbps, "rtt_ms": self.rtt_ms}
        link |= make_loss(self.sample_range(0.01, 0.1), self.random.choice([1, 4]))
        link |= LINK_CLASSES[class_name](self)
        return {"uplink_mbps": link["downlink_mbps"] / 5, "buffer_ms": max(link["rtt_ms"], 20)} | link


def make_loss(loss_rate: float, mean_burst_packets: float = 1) -> Link:
    if mean_burst_packets == 1:
        return {"loss_model": "bernoulli", "loss_rate": loss_rate}
    return {"loss_model": "gilbert", "loss_rate": loss_rate, "mean_burst_packets": mean_burst_packets}


LINK_CLASSES: dict[str, Callable[[LinkSampler], Link]] = {
    "loss-free": lambda sampler: make_loss(0),
    "random-loss": lambda sampler: make_loss(sampler.sample_range(0.03, 0.1)),
    "burst-loss": lambda sampler: make_loss(sampler.sample_range(0.03, 0.1), sampler.sample_range(2, 10)),
    "heavy-loss": lambda sampler: make_loss(sampler.sample_range(0.15, 0.35)),
    "gigabit": lambda sampler: {
        "downlink_mbps": sampler.sample_range(500, 2500),
        "rtt_ms": sampler.sample_range(2, 30),
    },
    "long-rtt": lambda sampler: {
        "downlink_mbps": sampler.sample_range(0.5, 100),
        "rtt_ms": sampler.sample_range(300, 1000),
    },
    "deep-buffer": lambda sampler: {"buffer_ms": 500},
    "shallow-buffer": lambda sampler: {"buffer_ms": sampler.sample_range(0.5, 5)},
    "policer": lambda sampler: {
        "downlink_mbps": sampler.rate_mbps * sampler.sample_range(2, 10),
        "policer_mbps": sampler.rate_mbps,
        "policer_burst_bytes": sampler.sample_range(16e3, 256e3),
    },
    "slow-uplink": lambda sampler: {"uplink_mbps": sampler.rate_mbps / sampler.sample_range(20, 100)},
    "jitter": lambda sampler: {"jitter_ms": sampler.sample_range(2, 30), "buffer_ms": 200},
    "large-jitter": lambda sampler: {"jitter_ms": sampler.sample_range(30, 100), "buffer_ms": 200},
    "reordering": lambda sampler: {
        "reorder_rate": sampler.sample_range(0.005, 0.1),
        "reorder_delay_ms": sampler.sample_range(2, 30),
    },
    "changing-rate": lambda sampler: {
        "rate_multipliers": [1, sampler.sample_range(0.2, 0.5), 0.7, sampler.sample_range(0.2, 1)],
        "rate_interval_s": sampler.sample_range(1, 5),
        "buffer_ms": sampler.sample_range(20, 300),
    },
    "changing-delay": lambda sampler: {
        "rtt_multipliers": [1, sampler.sample_range(1.2, 3), 1.5],
        "rtt_interval_s": sampler.sample_range(2, 6),
    },
    "cross-traffic": lambda sampler: {
        "cross_traffic_mbps": sampler.rate_mbps * sampler.sample_range(0.2, 0.8),
        "buffer_ms": 200,
    },
    "combined": lambda sampler: {
        "jitter_ms": sampler.sample_range(0.1, 20),
        "buffer_ms": sampler.sample_range(2, 1000),
        "uplink_mbps": sampler.rate_mbps / sampler.sample_range(2, 50),
        "reorder_rate": sampler.sample_range(0.0001, 0.02),
        "reorder_delay_ms": sampler.sample_range(1, 20),
        **make_loss(sampler.sample_range(0.01, 0.1), sampler.sample_range(1.5, 16)),
    },
}


def make_reference_links(first_loss: Link, second_loss: Link) -> list[Link]:
    return [
        {"downlink_mbps": 100, "uplink_mbps": 100, "rtt_ms": 20, "buffer_ms": 20} | first_loss,
        {"downlink_mbps": 30, "uplink_mbps": 30, "rtt_ms": 60, "buffer_ms": 60} | second_loss,
    ]
