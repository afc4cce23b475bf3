"""Detects this fault: a restarted router that reaches only an origin that has missed a publish erases that
content from its disk cache, and forgets its name.

Expected: unreachable origins revoke nothing, so the router serves the name after a further restart without
any origin. With CONTROL=1, the lagging origin is cut off only after the publish.
"""

import time

from harness import NAME, create_network, hash_file, report_result, require_success
from operations import IS_CONTROL, stop_daemon, wait_until_ready


def cut_links():
    time.sleep(0.5)
    for link in links:
        link.kill_process()


def restart_router(peers):
    stop_daemon(router)
    router.settings["peer"] = [peer.address for peer in peers]
    router.start_process()


network = create_network()
origins = first, second, lagging = network.add_origins(3)
first.settings["peer"] = [second.address]
links = [network.connect_daemons(lagging, peer, 100, 2) for peer in (first, second)]
for origin in origins:
    origin.start_process()
router = network.start_router(
    "edge", [first, second], {"disk-cache": "edge/cache", "disk-cache-size": "64MiB"})
wait_until_ready(*origins, router)
if not IS_CONTROL:
    cut_links()
source = network.create_source(1_000_000)
require_success(network.publish_file(source, NAME, [first, second]))
require_success(network.fetch_name(NAME, [router]))
if IS_CONTROL:
    cut_links()
time.sleep(1.5)  # The router writes its records within 1 s.
restart_router([lagging])
time.sleep(4.5)
for origin in origins:
    origin.kill_process()
restart_router([lagging])
fetch = network.fetch_name(NAME, [router], timeout_s=6)
report_result(fetch.sha256 == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}")
