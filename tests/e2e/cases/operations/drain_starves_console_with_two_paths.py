"""Detects this fault: detects this fault: a console whose two paths lead only to a draining router keeps
closing each path in favor of the other, and receives almost nothing.

Expected: "a client without another router is served to its end", here in about 7 s. CONTROL=1 omits the
drain.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from operations import IS_CONTROL, start_fetch, start_rankcast, wait_until_ready

MAX_FETCH_TIME_S = 22

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
network.publish_content(30_000_000, origins)
paths = [network.add_link(router, 20, rtt_ms) for rtt_ms in (60, 100)]
fetch = start_fetch(network.binary, paths, NAME, "output", timeout_s=60)
time.sleep(2)
require_condition(fetch.process.poll() is None, "the fetch ended before the drain")
if not IS_CONTROL:
    start_rankcast(network.binary, "drain", "--router", router, *NETWORK_KEY_ARGUMENTS, "--timeout", 60)
fetch.wait_for_exit(MAX_FETCH_TIME_S - 2)
report_result(
    fetch.exit_code == 0, f"expected exit 0 within {MAX_FETCH_TIME_S} s, got {fetch.format_outcome()}"
)
