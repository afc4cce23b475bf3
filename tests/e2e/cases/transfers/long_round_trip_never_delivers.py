"""Detects this fault: on a loss-free path with a round trip of 4 s, such as a hotspot with a full buffer,
a fetch receives nothing and exits 3.

Expected: a fetch of 10 kB, which needs three round trips, exits 0 with the default --timeout. CONTROL=1
uses a round trip of 1 s.
"""

import os

from harness import NAME, create_network, report_result
from crowd import IS_CONTROL

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(10_000, origins)
router = network.start_router("edge", origins)
access_link = network.add_link(router, 10, 1000 if IS_CONTROL else int(os.environ.get("RTT_MS", 4000)))
fetch = network.fetch_name(NAME, [access_link], arguments=["--deadline", 100], timeout_s=60)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
