"""Detects this fault: after a router restarts, `prefetch --all` fails with "no progress" while that
router is downloading at its link's rate.

Expected: exit 0. With CONTROL=1, the router does not restart.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result
from operations import IS_CONTROL, get_status, restart_daemon, start_rankcast, wait_until_ready

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", [network.add_link(origins[0], mbps=20, rtt_ms=10)])
wait_until_ready(*origins, router)
network.publish_content(60_000_000, origins)
prefetch = start_rankcast(
    network.binary,
    "prefetch",
    NAME,
    "--all",
    "--quiet",
    "--via",
    origins[0],
    "--timeout",
    10,
    *NETWORK_KEY_ARGUMENTS,
)
time.sleep(18)
if not IS_CONTROL:
    restart_daemon(router)
prefetch.wait_for_exit()
report_result(
    prefetch.exit_code == 0,
    f"expected exit 0, got {prefetch.format_outcome()}; the router's cache: {get_status(router)['cache']}",
)
