"""Detects this fault: for 24 hours after an origin is retired, removing a key at a majority of the
origins stops no router.

Expected: the fetch exits 5. With CONTROL=1, the router restarts after the retirement, which drops that
log.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_condition, require_success
from origin_support import IS_CONTROL, start_mesh, wait_until_current

network = create_network()
network.generate_keys("new-keys")
origins = network.add_origins(4)
start_mesh(origins)
router = network.start_router("router", origins)
network.publish_content(1_000_000, origins)

origins.pop().kill_process(signal.SIGTERM)
for origin in origins:
    origin.settings.update({"origin-count": 3, "peer": [peer.address for peer in origins]})
    origin.restart_process()
    require_condition(wait_until_current(origins), f"{origin.label} did not become current")
    time.sleep(1)
if IS_CONTROL:
    router.restart_process()
require_success(network.fetch_name(NAME, [router]))
for origin in origins[:2]:
    origin.reload_trust(["new-keys"])
time.sleep(5)
fetch = network.fetch_name(NAME, [router])
report_result(
    fetch.exit_code == 5,
    f"expected fetch exit 5 after the key's removal at 2 of 3 origins, got exit {fetch.exit_code}",
)
