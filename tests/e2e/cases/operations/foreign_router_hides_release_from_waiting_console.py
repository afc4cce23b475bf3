"""Detects this fault: a waiting console treats the unproven denial of another network's router as a
confirmation, stays on that router, and misses the release.

Trigger: the first router of the path stops, and the second one belongs to another network.
Expected: the console tries the third router, and exits 0. With CONTROL=1, the second router is stopped too.
"""

import time

from harness import Daemon, report_result, require_condition
from operations import start_fetch, stop_daemon, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
network.generate_keys("staging_keys")
settings = {"network-key": "staging_keys/network.key"}
staging_origins = [
    Daemon(network, "origin", label, {"store": f"{label}/store", "origin-count": 2, **settings})
    for label in ("staging0", "staging1")
]
for origin in staging_origins:
    origin.settings["peer"] = [peer.address for peer in staging_origins]
    origin.start_process()
routers = [
    studio.router,
    network.start_router("foreign", staging_origins, settings),
    network.start_router("healthy", studio.origins),
]
wait_until_ready(*studio.origins, *staging_origins, *routers)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
path = ",".join(map(str, routers))
fetch = start_fetch(network.binary, [path], get_name("2.0"), "output", "--wait", timeout_s=5)
time.sleep(2)
require_condition(fetch.process.poll() is None, "the fetch ended before its router was stopped")
if IS_CONTROL:
    stop_daemon(routers[1])
stop_daemon(routers[0])
time.sleep(3)
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(15)
report_result(fetch.exit_code == 0, f"expected fetch exit 0, got {fetch.format_outcome()[:200]}")
