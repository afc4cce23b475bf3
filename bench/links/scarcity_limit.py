"""The max-min fair schedule of a site whose uplinks, caches and ports are all limited
(journal/scarce-crowds.md).

The site reads each content in one cyclic pass, which all of its consoles share. The uplinks therefore carry,
for each content, the misses of its most demanding console. The caches hold an equal fraction of each."""

from dataclasses import dataclass

STEP_S = 0.05
BISECTION_COUNT = 20


@dataclass(frozen=True)
class Site:
    """Rates are content bytes per second, summed over the routers."""

    uplink_rate: float
    port_rate: float
    cache_bytes: float
    outage: tuple[float, float] | None = None  # Its start and end. The caches are empty afterwards.


@dataclass
class Console:
    content: str
    size_bytes: float
    arrival_s: float
    link_rate: float
    port_cost: float  # Bytes that the port sends for each one that arrives.
    remaining_bytes: float = 0
    missing_bytes: float = 0  # The part of the remainder that must still cross an uplink.
    completion_time_s: float = 0


def compute_pass_rates(consoles: list[Console], level: float) -> dict[str, float]:
    rates: dict[str, float] = {}
    for console in consoles:
        miss_rate = min(level, console.link_rate) * console.missing_bytes / console.remaining_bytes
        rates[console.content] = max(rates.get(console.content, 0), miss_rate)
    return rates


def find_fair_level(site: Site, consoles: list[Console]) -> float:
    """Returns the highest rate that each console can have, up to that of its link."""
    low, high = 0.0, 2 * max(console.link_rate for console in consoles)
    for _ in range(BISECTION_COUNT):
        level = (low + high) / 2
        port_rate = sum(min(level, console.link_rate) * console.port_cost for console in consoles)
        uplink_rate = sum(compute_pass_rates(consoles, level).values())
        low, high = (level, high) if port_rate <= site.port_rate and uplink_rate <= site.uplink_rate \
            else (low, level)
    return low


def schedule_consoles(site: Site, consoles: list[Console]) -> None:
    """Sets each `completion_time_s`."""
    sizes = {console.content: console.size_bytes for console in consoles}
    cache_fraction = min(1, site.cache_bytes / sum(sizes.values()))
    cached_bytes = dict.fromkeys(sizes, 0.0)
    arrivals = sorted(consoles, key=lambda console: -console.arrival_s)
    active: list[Console] = []
    now = 0.0
    while arrivals or active:
        now += STEP_S
        while arrivals and arrivals[-1].arrival_s < now:
            console = arrivals.pop()
            console.remaining_bytes = console.size_bytes
            console.missing_bytes = console.size_bytes - cached_bytes[console.content]
            active.append(console)
        if site.outage and site.outage[0] < now <= site.outage[1]:
            cached_bytes = dict.fromkeys(sizes, 0.0)
            for console in active:
                console.missing_bytes = console.remaining_bytes
        elif active:
            level = find_fair_level(site, active)
            pass_rates = compute_pass_rates(active, level)
            for content, rate in pass_rates.items():
                cached_bytes[content] = min(cached_bytes[content] + rate * STEP_S,
                                            cache_fraction * sizes[content])
            for console in active:
                console.remaining_bytes -= min(level, console.link_rate) * STEP_S
                console.missing_bytes = min(console.remaining_bytes,
                                            max(console.missing_bytes - pass_rates[console.content] * STEP_S,
                                                (1 - cache_fraction) * console.remaining_bytes))
                console.completion_time_s = now - console.arrival_s
            active = [console for console in active if console.remaining_bytes > 0]
