"""Detects this fault: detects this fault: a waiting console leaves a draining router for one that reaches
no origin, so `drain` exits 0, and the console misses the release once the drained router is stopped.

Expected: `drain` exits 3, as it does if the second router is a path of its own. CONTROL=1 makes it one.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, wait_until
from operations import is_ready, run_rankcast, start_fetch, stop_daemon, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
uplinks = [network.add_link(origin, 100, 2) for origin in studio.origins]
other_router = network.start_router("other", uplinks)
wait_until_ready(*studio.origins, studio.router, other_router)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
paths = [studio.router, other_router] if IS_CONTROL else [f"{studio.router},{other_router}"]
fetch = start_fetch(network.binary, paths, get_name("2.0"), "output", "--wait", timeout_s=5)
time.sleep(2)
for uplink in uplinks:
    uplink.kill_process()
require_condition(wait_until(lambda: not is_ready(other_router), 20), "the isolated router is still ready")
time.sleep(4)
drain = run_rankcast(
    network.binary, "drain", "--router", studio.router, *NETWORK_KEY_ARGUMENTS, "--timeout", 8
)
require_condition(fetch.process.poll() is None, "the console has ended its wait")
if drain.exit_code == 0:
    stop_daemon(studio.router)
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(10)
report_result(
    drain.exit_code == 3,
    f"expected exit 3 of drain, got exit {drain.exit_code}; fetch: {fetch.format_outcome()[:200]}",
)
