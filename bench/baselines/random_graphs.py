#!/usr/bin/python3
"""Simulates consoles on random graphs with saturated backbones, and prints the worst console's share of its
min-cut. Run scripts/build first."""

import argparse
import concurrent.futures
import random
import statistics

from compare_baselines import simulate_scenario

HEADER = """schema_version = 1
content = [{name = "patch", size_bytes = 80_000_000}]
[run]
timeout_s = 900
[link_classes]
backbone = {downlink_mbps = [5, 60], uplink_mbps = [5, 60], rtt_ms = [5, 40]}
fibre = {downlink_mbps = [10, 60], uplink_mbps = 10, rtt_ms = [10, 30]}
hotspot = {downlink_mbps = [3, 25], uplink_mbps = 3, rtt_ms = [30, 80]}
[[node_groups]]
name = "origin"
role = "origin"
count = 2
"""


def generate_scenario(seed: int, console_count: int, arrival_s: float = 0) -> str:
    """Returns 1 to 3 tiers of 2 to 4 routers. Each has 1 or 2 parents, and each console has two routers."""
    generator = random.Random(seed)
    text = HEADER
    parents = [("origin", 0), ("origin", 1)]
    for tier_index in range(generator.randint(1, 3)):
        routers = [f"router{tier_index}{index}" for index in range(generator.randint(2, 4))]
        for router in routers:
            text += f'[[node_groups]]\nname = "{router}"\nrole = "router"\ncount = 1\ncache_mib = 256\n'
            for group, offset in generator.sample(parents, generator.randint(1, 2)):
                text += (f'[[links]]\ndownstream = "{router}"\nupstream = "{group}"\noffset = {offset}\n'
                         'link_class = "backbone"\n')
        parents = [(router, 0) for router in routers]
    for index in range(console_count):
        (fibre_router, _), (hotspot_router, _) = generator.sample(parents, 2)
        text += (f'[[client_groups]]\nname = "console{index}"\ncount = 1\ncontent = "patch"\n'
                 f'arrival = {{start_s = 0, end_s = {arrival_s}}}\ninterfaces = ['
                 f'{{link_class = "fibre", router_group = "{fibre_router}"}}, '
                 f'{{link_class = "hotspot", router_group = "{hotspot_router}"}}]\n')
    return text


def measure_graph(seed: int, console_count: int, arrival_s: float, baseline: str) -> tuple[float, float]:
    """Returns the worst console's share of its min-cut, and the highest rank waste."""
    metrics = simulate_scenario(generate_scenario(seed, console_count, arrival_s), baseline, seed)["metrics"]
    has_failure = metrics["unexpected_result_count"]["max"] > 0
    return 0 if has_failure else 1 / metrics["stretch"]["max"], metrics["non_innovative_ratio"]["max"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--graphs", type=int, default=200, help="the number of seeds")
    parser.add_argument("--consoles", type=int, default=6, help="the number of consoles")
    parser.add_argument("--arrival-s", type=float, default=0, help="the time over which they arrive")
    parser.add_argument("--baseline", default="rankcast", help="a value of [run] baseline")
    parser.add_argument("--print", type=int, metavar="SEED", help="only print the scenario of this seed")
    arguments = parser.parse_args()
    if arguments.print is not None:
        print(generate_scenario(arguments.print, arguments.consoles, arguments.arrival_s))
        return
    with concurrent.futures.ThreadPoolExecutor(max_workers=6) as executor:
        results = list(executor.map(
            lambda seed: measure_graph(seed, arguments.consoles, arguments.arrival_s, arguments.baseline),
            range(arguments.graphs)))
    shares = sorted((share, seed) for seed, (share, _) in enumerate(results))
    wastes = sorted(((waste, seed) for seed, (_, waste) in enumerate(results)), reverse=True)
    for title, values in (("share of the min-cut", shares), ("rank waste", wastes)):
        quantiles = {"median": values[len(values) // 2], "p90": values[len(values) // 10], "worst": values[0]}
        print(f"{title}: mean {statistics.mean(value for value, _ in values):.2%},",
              ", ".join(f"{name} {value:.2%} (seed {seed})" for name, (value, seed) in quantiles.items()))


if __name__ == "__main__":
    main()
