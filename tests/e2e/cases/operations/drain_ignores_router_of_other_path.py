"""Detects this fault: `drain` exits 3 with "they have no other router" although the console is fetching
from a second router.

Expected: exit 0. With CONTROL=1, both routers are in one path.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from operations import IS_CONTROL, run_rankcast, start_fetch, wait_until_ready

network = create_network()
origins = network.start_origins(2)
routers = [network.start_router(f"edge{index}", origins) for index in range(2)]
wait_until_ready(*origins, *routers)
network.publish_content(100_000_000, origins)
paths = [f"{routers[0]},{routers[1]}"] if IS_CONTROL else routers
fetch = start_fetch(network.binary, paths, NAME, "output", "--rate-limit", "10Mbit/s")
time.sleep(2)
drain = run_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS, "--timeout", 30)
require_condition(fetch.process.poll() is None, "the fetch ended before the drain")
report_result(
    drain.exit_code == 0,
    (
        f"expected exit 0, got exit {drain.exit_code} after {drain.elapsed_s:.0f} s: "
        f"{' '.join(drain.stderr.split('error:')[-1].split())[-200:]}"
    ),
)
