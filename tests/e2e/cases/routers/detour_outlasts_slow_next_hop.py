"""Detects this fault: a router that has bypassed a slow next hop keeps the detour after that link has
recovered, because it never measures the next hop again.

Promise: docs/forwarding.md, Detours. A router uses a detour whose delivery time is less than half of that of
the next hops.
Trigger: the link to the only next hop has 2 Mbit/s instead of 300 Mbit/s during one fetch. The detour has two
more hops and 100 Mbit/s.
Expected: the detour carries at most 30% of one of the next six contents, which take 40 s in total. CONTROL=1
does not slow the link.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import IS_CONTROL
from forwarding import ShapedLinks, count_sent_bytes
from harness import create_network, report_result, require_condition, require_success

CONTENT_BYTES = 30_000_000
MAX_DETOUR_FRACTION = 0.3


def measure_detour_fraction():
    """Publishes a new content, and fetches it at the edge."""
    source = network.create_source(CONTENT_BYTES)
    name = f"/cilverne/{source}"
    require_success(network.publish_file(source, name, origins))
    initial_bytes = count_sent_bytes(detour)
    fetch = network.fetch_name(name, [edge], arguments=["--rate-limit", "40Mbit/s"], timeout_s=30)
    require_success(fetch).file_path.unlink()
    return round((count_sent_bytes(detour) - initial_bytes) / CONTENT_BYTES, 2)


network = create_network()
origins = network.start_origins(2)
core = network.start_router("core", origins)
detour = network.start_router("detour", [network.start_router("transit", [core])])
edge = network.start_router("edge", [core, detour])
links = ShapedLinks()
links.set_rate(core, edge, 300)
links.set_rate(detour, edge, 100)
time.sleep(1)
initial_fraction = measure_detour_fraction()
require_condition(initial_fraction <= MAX_DETOUR_FRACTION, f"the detour carries {initial_fraction} at first")
links.set_rate(core, edge, 300 if IS_CONTROL else 2)
measure_detour_fraction()
links.set_rate(core, edge, 300)
time.sleep(3)
fractions = [measure_detour_fraction()]
while len(fractions) < 6 and fractions[-1] > MAX_DETOUR_FRACTION:
    fractions.append(measure_detour_fraction())
report_result(
    fractions[-1] <= MAX_DETOUR_FRACTION,
    f"the detour has carried {initial_fraction} of a content before the slowdown, and {fractions} after it",
)
