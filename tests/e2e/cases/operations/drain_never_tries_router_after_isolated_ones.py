"""Detects this fault: a waiting console on a draining router cycles through the first routers of its path
that reach no origin, and never tries the healthy one after them.

Expected: `drain` exits 0. With CONTROL=1, one router is isolated instead of six. Each takes 3 s to reject.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import run_rankcast, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
uplinks = [network.add_link(origin, 100, 2) for origin in studio.origins]
isolated_routers = [
    network.start_router(f"isolated{index}", uplinks) for index in range(1 if IS_CONTROL else 6)
]
routers = [studio.router, *isolated_routers, network.start_router("healthy", studio.origins)]
wait_until_ready(*studio.origins, *routers)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
fetch = start_fetch(network.binary, [",".join(map(str, routers))], get_name("2.0"), "output", "--wait")
for uplink in uplinks:
    uplink.kill_process()
time.sleep(3)
drain = run_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS, "--timeout", 30)
require_condition(fetch.process.poll() is None, "the console has ended its wait")
report_result(drain.exit_code == 0, f"expected drain exit 0, got {drain.exit_code}")
