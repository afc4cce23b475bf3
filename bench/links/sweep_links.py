#!/usr/bin/python3
"""Measures single fetches through cold routers over seeded access links, and prints a Markdown table."""

import itertools
import math
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from random import Random

from fetch_case import BACKBONE, FetchCase, FetchResult, Link, Testbed
from link_classes import LINK_CLASSES, LinkSampler, make_loss, make_reference_links
from sweep_support import Row, exit_if_invalid, make_argument_parser, print_table

REFERENCE_LOSS_PERCENTS = [(0, 0), (1, 1), (2, 6), (8, 8), (10, 10)]
LOSS_SWEEP_SIZES = [10**exponent for exponent in range(3, 9)]
LONG_PATH_SIZES = [1_000_000, 2_500_000, 6_000_000, 9_000_000, 13_000_000, 25_000_000, 100_000_000]
LOSS_MODELS = {"independent": make_loss(0.1), "bursts of 4": make_loss(0.1, 4),
               "bursts of 8": make_loss(0.1, 8)}


def format_percentiles(values: Iterable[float], digit_count: int) -> str:
    """Returns the nearest-rank median, 90th percentile and maximum."""
    ordered = sorted(values)
    percentiles = [ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1)]
    return " / ".join(f"{value:.{digit_count}f}" for value in percentiles)


def compute_size_bytes(link: Link, duration_s: float) -> int:
    """Returns what the link carries in duration_s, at most 2 GB."""
    return int(min(2e9, link.get("policer_mbps", link["downlink_mbps"]) * 125e3 * duration_s))


def make_class_case(seed: int, class_name: str) -> FetchCase:
    """One link of the class, with content for 30 s plus 60 round trips."""
    link = LinkSampler(f"{class_name} {seed}").sample_link(class_name)
    return FetchCase(seed, compute_size_bytes(link, 30 + 0.06 * link["rtt_ms"]), [link])


def make_loss_case(seed: int, size_bytes: int, hop_count: int, loss: Link) -> FetchCase:
    """Two hops are the first reference link and the backbone. Three have 50 Mbit/s and 20 ms each."""
    if hop_count == 2:
        return FetchCase(seed, size_bytes, make_reference_links(loss, loss)[:1], BACKBONE | loss)
    link = {"downlink_mbps": 50, "uplink_mbps": 50, "rtt_ms": 20} | loss
    return FetchCase(seed, size_bytes, [link], link, has_core_router=True)


def make_long_path_case(seed: int, size_bytes: int, rate_mbps: int, rtt_ms: int,
                        path_count: int, loss_rate: float) -> FetchCase:
    """The backbone has 40 ms, and twice the rate of the access link but at least 400 Mbit/s."""
    access, backbone = (
        {"downlink_mbps": mbps, "uplink_mbps": mbps, "rtt_ms": delay_ms, "buffer_ms": delay_ms}
        | make_loss(loss_rate) for mbps, delay_ms in ((rate_mbps, rtt_ms), (max(400, 2 * rate_mbps), 40)))
    return FetchCase(seed, size_bytes, [access] * path_count, backbone)


def make_random_path_case(seed: int, loss_rate: float) -> FetchCase:
    """Samples the size, the rate, both round-trip times, one or two paths, and two or three hops."""
    random = Random(seed)
    size_mb, rate_mbps, rtt_ms, backbone_rtt_ms = (
        round(math.exp(random.uniform(math.log(minimum), math.log(maximum))), 1)
        for minimum, maximum in ((1, 100), (20, 1000), (5, 300), (2, 300)))
    access, backbone = (
        {"downlink_mbps": mbps, "uplink_mbps": mbps, "rtt_ms": delay_ms, "buffer_ms": max(delay_ms, 20)}
        | make_loss(loss_rate)
        for mbps, delay_ms in ((rate_mbps, rtt_ms), (max(400, 2 * rate_mbps), backbone_rtt_ms)))
    return FetchCase(seed, int(size_mb * 1e6), [access] * random.choice([1, 1, 2]), backbone,
                     has_core_router=random.random() < 0.4)


@dataclass
class Sweep:
    testbed: Testbed
    executor: ThreadPoolExecutor
    seeds: range
    class_names: list[str]
    sizes_bytes: list[int]
    hop_count: int
    path_count: int
    invalid_run_count: int = 0

    def run_fetches(self, cases: Iterable[FetchCase]) -> list[FetchResult]:
        results = list(self.executor.map(self.testbed.run_fetch, cases))
        self.invalid_run_count += sum(not result.is_valid for result in results)
        return results

    def summarize_ratios(self, label: str, ratios: list[float]) -> Row:
        return {f"{label} p50 / p90 / max": format_percentiles(ratios, 3),
                "worst seed": str(self.seeds[ratios.index(max(ratios))])}

    def sweep_classes(self) -> Iterator[Row]:
        for name in self.class_names:
            results = self.run_fetches(make_class_case(seed, name) for seed in self.seeds)
            yield {
                "link class": name,
                **self.summarize_ratios("stretch", [result.stretch for result in results]),
                "p95 queue, ms": format_percentiles((result.queue_delay_p95_ms for result in results), 0),
                "max received per byte": f"{max(result.receive_amplification for result in results):.3f}",
                "max sent per byte": f"{max(result.uplink_ratio for result in results):.4f}",
            }

    def sweep_trees(self) -> Iterator[Row]:
        """As sweep_classes, with a tree against a plain file of the same bytes."""
        for name in self.class_names:
            cases = [make_class_case(seed, name) for seed in self.seeds]
            results = self.run_fetches(replace(case, content_format=content_format)
                                       for case in cases for content_format in ("file", "tree"))
            ratios = [tree.completion_time_s / file.completion_time_s
                      for file, tree in zip(results[::2], results[1::2])]
            yield {"link class": name, **self.summarize_ratios("time of tree / time of file", ratios),
                   "runs above 1.03": f"{sum(ratio > 1.03 for ratio in ratios)} of {len(ratios)}"}

    def sweep_paths(self) -> Iterator[Row]:
        """A link of each class together with a link of a random class, against the faster one alone."""
        for name in self.class_names:
            cases = []
            for seed in self.seeds:
                other_name = Random(f"{name} {seed}").choice(list(LINK_CLASSES))
                links = [LinkSampler(f"{name} {seed}").sample_link(name),
                         LinkSampler(f"{name} {seed} other").sample_link(other_name)]
                size_bytes = max(compute_size_bytes(link, 5) for link in links)
                cases += [FetchCase(seed, size_bytes, subset) for subset in (links, links[:1], links[1:])]
            times = [result.completion_time_s for result in self.run_fetches(cases)]
            ratios = [both / min(alone) for both, *alone in zip(times[::3], times[1::3], times[2::3])]
            yield {"link class": name, **self.summarize_ratios("time with both / time with one", ratios)}

    def sweep_loss(self) -> Iterator[Row]:
        """10% loss on every hop and in both directions, against the same path without loss."""
        for size_bytes in self.sizes_bytes or LOSS_SWEEP_SIZES:
            baselines, *lossy_results = (
                self.run_fetches(make_loss_case(seed, size_bytes, self.hop_count, loss)
                                 for seed in self.seeds)
                for loss in (make_loss(0), *LOSS_MODELS.values()))
            for model, results in zip(LOSS_MODELS, lossy_results):
                ratios = [result.completion_time_s / baseline.completion_time_s
                          for result, baseline in zip(results, baselines)]
                mean_waste = sum(result.non_innovative_ratio for result in results) / len(results)
                yield {
                    "bytes": f"{size_bytes:,}",
                    "loss": model,
                    "loss-free time, s": f"{baselines[0].completion_time_s:.3f}",
                    **self.summarize_ratios("slowdown", ratios),
                    "runs above 2": f"{sum(ratio > 2 for ratio in ratios)} of {len(ratios)}",
                    "mean rank waste": f"{mean_waste:.2%}",
                }

    def sweep_long_paths(self) -> Iterator[Row]:
        """As sweep_loss, with independent loss, over a range of access links."""
        for rate_mbps, rtt_ms in itertools.product((20, 200, 1000), (20, 150, 300)):
            row = {"Mbit/s": str(rate_mbps), "RTT, ms": str(rtt_ms)}
            for size_bytes in self.sizes_bytes or LONG_PATH_SIZES:
                baseline, *results = self.run_fetches(
                    make_long_path_case(seed, size_bytes, rate_mbps, rtt_ms, self.path_count, loss_rate)
                    for seed, loss_rate in [(self.seeds[0], 0.0), *((seed, 0.1) for seed in self.seeds)])
                row[f"{size_bytes / 1e6:g} MB"] = format_percentiles(
                    (result.completion_time_s / baseline.completion_time_s for result in results), 2)
            yield row

    def sweep_random_paths(self) -> Iterator[Row]:
        """As sweep_long_paths, with a random path for each seed."""
        baselines, results = (self.run_fetches(make_random_path_case(seed, loss_rate) for seed in self.seeds)
                              for loss_rate in (0.0, 0.1))
        ratios = [result.completion_time_s / baseline.completion_time_s
                  for result, baseline in zip(results, baselines)]
        yield {**self.summarize_ratios("slowdown", ratios),
               "runs above 2": f"{sum(ratio > 2 for ratio in ratios)} of {len(ratios)}"}

    def sweep_reference(self) -> Iterator[Row]:
        """The reference console: 100 Mbit/s with 20 ms, and 30 Mbit/s with 60 ms."""
        for size_bytes in self.sizes_bytes or [10**8, 10**9]:
            for first_percent, second_percent in REFERENCE_LOSS_PERCENTS:
                links = make_reference_links(make_loss(first_percent / 100), make_loss(second_percent / 100))
                results = self.run_fetches(FetchCase(seed, size_bytes, links) for seed in self.seeds)
                shares = sorted(result.ideal_time_s / result.completion_time_s for result in results)
                yield {
                    "bytes": f"{size_bytes:,}",
                    "loss, %": f"{first_percent}, {second_percent}",
                    "share of capacity, median": f"{shares[len(shares) // 2]:.1%}",
                    "worst": f"{shares[0]:.1%}",
                    "max received per byte": f"{max(result.receive_amplification for result in results):.3f}",
                    "max sent per byte": f"{max(result.uplink_ratio for result in results):.4f}",
                }


SWEEPS = {"classes": Sweep.sweep_classes, "trees": Sweep.sweep_trees, "paths": Sweep.sweep_paths,
          "loss": Sweep.sweep_loss, "long-paths": Sweep.sweep_long_paths,
          "random-paths": Sweep.sweep_random_paths, "reference": Sweep.sweep_reference}


def main() -> None:
    parser = make_argument_parser(__doc__, seed_count=30)
    parser.add_argument("sweep", choices=SWEEPS)
    parser.add_argument("--classes", nargs="+", choices=LINK_CLASSES, default=list(LINK_CLASSES))
    parser.add_argument("--sizes", nargs="+", type=float, default=[], metavar="BYTES")
    parser.add_argument("--hops", type=int, choices=[2, 3], default=2, help="of the loss sweep")
    parser.add_argument("--paths", type=int, choices=[1, 2, 3, 4], default=1, help="of long-paths")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        sweep = Sweep(Testbed(arguments.testbed, arguments.back_end), executor,
                      range(arguments.first_seed, arguments.first_seed + arguments.seed_count),
                      arguments.classes, [int(size) for size in arguments.sizes], arguments.hops,
                      arguments.paths)
        print_table(SWEEPS[arguments.sweep](sweep))
    exit_if_invalid(sweep.invalid_run_count)


if __name__ == "__main__":
    main()
