"""Seeded routers that serve several classes of consoles at once. A seed varies the whole population."""

from collections.abc import Callable

from fetch_case import Link
from link_classes import LinkSampler
from population import (Interface, Limits, Population, make_access, make_bottleneck, make_interface,
                        make_range, share_link)

MIN_RATE_MBPS = 0.3
MAX_RATE_MBPS = 1000
MAX_CONSOLES_PER_ROUTER = 1000
QUEUES = ["fifo", "fifo", "codel", "pie", "fq_codel"]


class Mixer:
    """Each add method adds at most `count` consoles with a goodput of about `rate_mbps` each."""

    def __init__(self, population: Population) -> None:
        self.population = population
        self.sampler = population.sampler
        self.random = population.sampler.random

    def add_interface(self, rate_mbps: float, **keys: object) -> Interface:
        link_class = self.population.add_link_class("access", make_access(self.sampler, rate_mbps, **keys))
        return make_interface(link_class, self.random.randint(1, self.population.router_count))

    def add_group(self, count: int, rate_mbps: float, interfaces: list[Interface], *classes: str) -> None:
        group = self.population.add_group(count, rate_mbps, interfaces, *classes)
        if any("router_count" in interface for interface in interfaces):
            group.classes.add("several-routers")

    def add_private(self, count: int, rate_mbps: float) -> None:
        self.add_group(count, rate_mbps, [self.add_interface(rate_mbps)], "private")

    def add_fibre(self, count: int, rate_mbps: float) -> None:
        """Gives the rate of all `count` consoles to at most three."""
        fast_count = self.random.randint(1, min(count, 3))
        rate_mbps = min(MAX_RATE_MBPS / 1.2, rate_mbps * count / fast_count)
        self.add_group(fast_count, rate_mbps, [self.add_interface(rate_mbps)], "fibre")

    def add_without_udp(self, count: int, rate_mbps: float) -> None:
        self.add_group(count, rate_mbps, [self.add_interface(rate_mbps, udp="blocked")], "tcp")

    def make_policer(self, rate_mbps: float) -> Link:
        burst_bytes = max(15_000, rate_mbps * 125 * self.sampler.sample_range(10, 200))
        return {"downlink_mbps": round(rate_mbps * self.sampler.sample_range(3, 20), 3),
                "policer_mbps": round(rate_mbps, 3), "policer_burst_bytes": round(burst_bytes)}

    def add_policed(self, count: int, rate_mbps: float) -> None:
        policer = self.make_policer(rate_mbps) | {"policer_mbps": make_range(rate_mbps, 1.2)}
        self.add_group(count, rate_mbps, [self.add_interface(rate_mbps, **policer)], "private-policer")

    def add_shared_links(self, count: int, rate_mbps: float,
                         make_keys: Callable[[float], Link]) -> tuple[int, Interface]:
        """Returns how many consoles fill the one to four new links, and the keys of their interfaces."""
        link_count = self.random.randint(1, max(1, min(4, count // 3)))
        link_mbps = count // link_count * rate_mbps
        link_class = self.population.add_link_class(
            "shared", make_bottleneck(self.sampler, link_mbps, **make_keys(link_mbps)))
        return count - count % link_count, share_link(link_class, count // link_count)

    def add_sharing(self, count: int, rate_mbps: float, kind: str,
                    make_keys: Callable[[float], Link]) -> None:
        """In some populations, a few of the consoles have no UDP or an access link below their share."""
        count, shared_keys = self.add_shared_links(count, rate_mbps, make_keys)
        access_mbps = min(MAX_RATE_MBPS / 1.2, rate_mbps * self.sampler.sample_range(1.5, 30))
        minority_count = 1 + count // 10
        if count >= 3 and self.random.random() < 0.3:
            count -= minority_count
            interface = self.add_interface(access_mbps, udp="blocked") | shared_keys
            self.add_group(minority_count, rate_mbps, [interface], f"{kind}-tcp", "tcp")
        if count >= 3 and rate_mbps >= 2 * MIN_RATE_MBPS and self.random.random() < 0.3:
            count -= minority_count
            interface = self.add_interface(rate_mbps / 2) | shared_keys
            self.add_group(minority_count, rate_mbps / 2, [interface], "below-share")
        self.add_group(count, rate_mbps, [self.add_interface(access_mbps) | shared_keys], kind)

    def add_aggregated(self, count: int, rate_mbps: float) -> None:
        queue = self.random.choice(QUEUES)
        keys: Link = {"queue": queue} | ({"ecn": self.random.random() < 0.3} if queue != "fifo" else {})
        self.add_sharing(count, rate_mbps, f"shared-{queue}", lambda _: keys)

    def add_shared_policer(self, count: int, rate_mbps: float) -> None:
        self.add_sharing(count, rate_mbps, "shared-policer", self.make_policer)

    def add_carrier_nat(self, count: int, rate_mbps: float) -> None:
        """The consoles behind one address share a bottleneck, or only that address."""
        if self.random.random() < 0.5:
            self.add_sharing(count, rate_mbps, "carrier-nat", lambda _: {"nat": True})
            return
        count, shared_keys = self.add_shared_links(count, 5 * rate_mbps, lambda _: {"nat": True})
        policer = self.make_policer(rate_mbps) if self.random.random() < 0.5 else {}
        interface = self.add_interface(rate_mbps, **policer) | shared_keys
        self.add_group(count, rate_mbps, [interface], "carrier-nat")

    def add_two_links(self, count: int, rate_mbps: float) -> None:
        """A private link, and a hotspot that is private, policed or in a cell behind a NAT."""
        hotspot_mbps = max(MIN_RATE_MBPS, rate_mbps * self.random.uniform(0.15, 0.5))
        home_mbps = max(MIN_RATE_MBPS, rate_mbps - hotspot_mbps)
        hotspot_kind = self.random.choice(["private", "policed", "cell"])
        if hotspot_kind == "cell":
            count, shared_keys = self.add_shared_links(count, hotspot_mbps, lambda _: {"nat": True})
            hotspot = self.add_interface(4 * hotspot_mbps) | shared_keys
        else:
            policer = self.make_policer(hotspot_mbps) if hotspot_kind == "policed" else {}
            hotspot = self.add_interface(hotspot_mbps, **policer)
        self.add_group(count, home_mbps + hotspot_mbps, [self.add_interface(home_mbps), hotspot], "two-links")

    def add_consoles(self, count: int, total_mbps: float) -> None:
        """Divides the consoles and the rate at random among two to eight kinds."""
        kinds = [self.add_private, self.add_fibre, self.add_without_udp, self.add_policed,
                 self.add_aggregated, self.add_aggregated, self.add_aggregated, self.add_shared_policer,
                 self.add_carrier_nat, self.add_two_links, self.add_two_links]
        chosen_kinds = self.random.sample(kinds, self.random.randint(2, max(2, min(8, count // 3))))
        weights = [self.sampler.sample_range(1, 10) for _ in chosen_kinds]
        for add_kind, weight in zip(chosen_kinds, weights):
            kind_count = max(1, int(count * weight / sum(weights)))
            max_mbps = min(total_mbps / len(chosen_kinds) / kind_count, MAX_RATE_MBPS / 2)
            add_kind(kind_count, max(MIN_RATE_MBPS, self.sampler.sample_range(max_mbps / 10, max_mbps)))

    def add_ports(self) -> None:
        """A third of the populations have no ports, a third ample ones, and a third full ones."""
        population = self.population
        load = self.random.choice([0, self.random.uniform(0.3, 0.8), self.random.uniform(1.1, 2.5)])
        if load == 0:
            return
        capacity_mbps = max(population.total_mbps / load, MIN_RATE_MBPS * population.console_count)
        population.set_port(capacity_mbps / population.router_count)
        remaining_count = population.console_count
        for group in sorted(population.groups, key=lambda group: group.rate_mbps):
            if group.rate_mbps > capacity_mbps / remaining_count:
                group.rate_mbps = capacity_mbps / remaining_count
                group.classes.add("full-port")
            capacity_mbps -= group.count * group.rate_mbps
            remaining_count -= group.count

    def add_faults(self) -> None:
        population = self.population
        for _ in range(self.random.randint(0, 3)):
            router = {"indices": [self.random.randrange(population.router_count)]}
            consoles = {"group": self.random.choice(population.groups).name, "fraction": 0.3}
            duration = {"duration_s": round(self.random.uniform(1, 8), 2)}
            faults: list[tuple[str, Link]] = [
                ("crash", router | duration), ("pause", router | duration), ("nat_rebind", consoles),
                ("link_down", consoles | duration | {"interface_index": 0})]
            if "port" in population.link_classes:
                slowdown = {"egress": True, "rate_multiplier": self.sampler.sample_range(0.05, 0.7)}
                faults.append(("set_rate", router | duration | slowdown))
            action, keys = self.random.choice(faults)
            population.add_fault(action, self.random.uniform(5, 25), **keys)


def start_population(name: str, seed: int, router_counts: list[int]) -> Population:
    sampler = LinkSampler(f"{name} {seed}")
    return Population(name, seed, sampler, sampler.random.choice(router_counts), sampler.sample_range(1, 12))


def sample_console_count(population: Population, limits: Limits) -> int:
    max_count = min(MAX_CONSOLES_PER_ROUTER * population.router_count, limits.console_count)
    return round(population.sampler.sample_range(min(3 * population.router_count, max_count), max_count))


def make_mixture(seed: int, limits: Limits) -> Population:
    population = start_population("mixed", seed, [1, 1, 2, 3, 4, 4])
    population.duration_s = round(population.sampler.random.uniform(30, 45), 1)
    mixer = Mixer(population)
    mixer.add_consoles(sample_console_count(population, limits), limits.total_mbps)
    mixer.add_ports()
    mixer.add_faults()
    return population
