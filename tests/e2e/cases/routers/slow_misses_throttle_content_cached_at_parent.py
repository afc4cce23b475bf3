"""Detects this fault: once misses that wait for a parent's slow uplink fill a router's admission slots, the
router fetches a content that this parent has cached at the rate of one waiting console, although the link to
the parent is idle.

Promise: docs/forwarding.md, Progress, only contents behind the saturated uplink share its rate; ROUTER-X2
(docs/guarantees.md, Exposure) allows a delay of seconds.
Trigger: 64 consoles of an edge fetch different uncached contents, and the core's uplink has 40 Mbit/s. All
settings are defaults, and the core has prefetched a content of 100 MB.
Expected: a fetch of that content through the edge, which takes under 1 s alone, exits 0 within 20 s.
CONTROL=1 starts 24 consoles, which saturate the uplink too, but do not fill the slots.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import IS_CONTROL
from forwarding import publish_cold_contents, require_running, start_cold_fetches, start_prefetch
from harness import NAME, create_network, report_result, require_success

MAX_FETCH_TIME_S = 20

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(100_000_000, origins)
other_names = publish_cold_contents(network, origins, 24 if IS_CONTROL else 64)
gateway = network.start_router("gateway", origins)
core = network.start_router("core", [gateway])
require_success(start_prefetch(network, NAME, core).wait_for_exit())
core.settings["peer"] = [network.add_link(gateway, 40, 10).address]
core.reload_trust(["keys"])
edge = network.start_router("edge", [core])
time.sleep(2)
other_fetches = start_cold_fetches(network, other_names, edge)
fetch = network.fetch_name(NAME, [f"{edge},source=127.3.0.1"], kill_after_s=MAX_FETCH_TIME_S, timeout_s=60)
require_running(other_fetches)
report_result(
    fetch.sha256 == publish.sha256,
    f"expected exit 0 within {MAX_FETCH_TIME_S} s, got {fetch.format_outcome()}; "
    f"{edge.get_status()['pit']['queued_entries']} PIT entries of the edge are queued",
)
