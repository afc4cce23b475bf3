#!/usr/bin/python3
"""Compares designs for the caches of four peered edges in a model of scenarios/peered-small-caches.toml.

The model counts ranks. It has no packets, headers, loss or limit on the links between peers."""

import heapq
import itertools
import random
import statistics
from dataclasses import dataclass, field

GENERATION_COUNT = 1145
FULL_RANK = 32
CONSOLE_TIME_S = 262144 * 8 / 100e6  # Per generation.
UPLINK_TIME_S = 262144 * 8 / 120e6
WINDOW_S = 1.5  # A console stalls only for a longer wait.
RECENT_COUNT = 40  # Whole generations that each edge keeps for its current readers.
EVENT_TIME_S = 40


@dataclass
class Edge:
    scores: list[float]  # Its rendezvous hash of each generation.
    free_rank: int
    ranks: dict[int, int] = field(default_factory=dict)
    recent_times_s: dict[int, float] = field(default_factory=dict)
    uplink_time_s: float = 0
    position: int = 0


class PeerGroup:
    def __init__(self, design: str, cache_fraction: float, generator: random.Random) -> None:
        self.design = design
        self.capacity_rank = int((cache_fraction * GENERATION_COUNT - RECENT_COUNT) * FULL_RANK)
        self.generator = generator
        self.edges = [self.create_edge() for _ in range(4)]
        self.fetched_rank = 0

    def create_edge(self) -> Edge:
        return Edge([self.generator.random() for _ in range(GENERATION_COUNT)], self.capacity_rank)

    def read_generation(self, edge: Edge, index: int, time_s: float) -> float:
        """Returns when `edge` has the generation."""
        if index in edge.recent_times_s:
            return edge.recent_times_s[index]
        owner = max(self.edges, key=lambda other: other.scores[index])
        holders = {"separate": [edge], "sharded": [owner], "coded": self.edges}[self.design]
        share_rank = self.capacity_rank // GENERATION_COUNT if self.design == "coded" else FULL_RANK
        missing_rank = max(0, FULL_RANK - sum(holder.ranks.get(index, 0) for holder in holders))
        self.fetched_rank += missing_rank
        for holder in holders:
            transfer_time_s = UPLINK_TIME_S * missing_rank / FULL_RANK / len(holders)
            holder.uplink_time_s = max(holder.uplink_time_s, time_s) + transfer_time_s
            if index not in holder.ranks and holder.free_rank >= share_rank:
                holder.ranks[index] = share_rank
                holder.free_rank -= share_rank
        edge.position = index
        arrival_time_s = max(holder.uplink_time_s for holder in holders)
        edge.recent_times_s[index] = arrival_time_s if missing_rank else time_s
        if len(edge.recent_times_s) > RECENT_COUNT:
            del edge.recent_times_s[next(iter(edge.recent_times_s))]
        return edge.recent_times_s[index]


def simulate_design(design: str, cache_fraction: float, event: str, seed: int) -> tuple[float, float]:
    """Returns the copies that enter the group, and the highest stretch."""
    generator = random.Random(seed)
    arrival_times_s = [generator.uniform(0, 75) for _ in range(32)]
    group = PeerGroup(design.removesuffix(", wrapping"), cache_fraction, generator)
    later_edges = {"none": group.edges, "one fails": group.edges[1:],
                   "one joins": [*group.edges, group.create_edge()]}[event]
    reads = sorted((time_s, console_index, 0, 0) for console_index, time_s in enumerate(arrival_times_s))
    max_stretch = 0.0
    while reads:
        time_s, console_index, read_count, index = heapq.heappop(reads)
        if time_s >= EVENT_TIME_S:
            group.edges = later_edges
        edge = group.edges[console_index % len(group.edges)]
        if read_count == 0 and design.endswith("wrapping"):
            index = edge.position
        time_s = max(time_s, group.read_generation(edge, index, time_s) - WINDOW_S) + CONSOLE_TIME_S
        elapsed_s = time_s - arrival_times_s[console_index]
        max_stretch = max(max_stretch, elapsed_s / GENERATION_COUNT / CONSOLE_TIME_S)
        if read_count + 1 < GENERATION_COUNT:
            heapq.heappush(reads, (time_s, console_index, read_count + 1, (index + 1) % GENERATION_COUNT))
    return group.fetched_rank / FULL_RANK / GENERATION_COUNT, max_stretch


def main() -> None:
    designs = ["separate", "separate, wrapping", "sharded", "sharded, wrapping", "coded", "coded, wrapping"]
    print(f"| Copies / worst stretch | {' | '.join(designs)} |\n{'|---' * (len(designs) + 1)}|")
    for cache_fraction, event in itertools.product((0.2, 0.35, 0.5), ("none", "one fails", "one joins")):
        runs = [[simulate_design(design, cache_fraction, event, seed) for seed in (1, 2, 3)]
                for design in designs]
        cells = [" / ".join(f"{statistics.mean(values):.2f}" for values in zip(*results)) for results in runs]
        print(f"| {cache_fraction:.0%} each, {event} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
