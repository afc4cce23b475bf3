"""Detects this fault: behind a saturated uplink, a content of up to 1 MiB does not go first once the router's
admission slots are full. Each of its generations waits for one generation of every other console.

Promise: docs/forwarding.md, Progress. Contents of up to 1 MiB go first, for up to half of the rate.
Trigger: 64 consoles fetch different uncached contents through an uplink of 40 Mbit/s, with default settings.
Expected: a fetch of 1 MB, which needs 0.4 s at half of that rate, exits 0 within 3 s. CONTROL=1 starts 24
consoles, which saturate the uplink too, but do not fill the slots.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import IS_CONTROL
from forwarding import publish_cold_contents, require_running, start_cold_fetches
from harness import NAME, create_network, report_result

MAX_FETCH_TIME_S = 3

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
other_names = publish_cold_contents(network, origins, 24 if IS_CONTROL else 64)
core = network.start_router("core", origins)
edge = network.start_router("edge", [network.add_link(core, 40, 10)])
time.sleep(2)
other_fetches = start_cold_fetches(network, other_names, edge)
fetch = network.fetch_name(NAME, [f"{edge},source=127.3.0.1"], kill_after_s=30, timeout_s=60)
require_running(other_fetches)
report_result(
    fetch.sha256 == publish.sha256 and fetch.elapsed_s <= MAX_FETCH_TIME_S,
    f"expected exit 0 within {MAX_FETCH_TIME_S} s, got {fetch.format_outcome()}",
)
