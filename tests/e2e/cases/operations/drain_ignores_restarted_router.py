"""Detects this fault: the second `drain` of the fleet upgrade fails, because consoles never return to the
upgraded router.

Expected: exit 0, because every console has a healthy router in its list. CONTROL=1 restarts the first
router without its drain.
"""

import os
import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, restart_daemon, run_rankcast, start_fetch, wait_until_ready

network = create_network()
origins = network.start_origins(2)
routers = [network.start_router(f"edge{index}", origins) for index in range(2)]
wait_until_ready(*origins, *routers)
network.publish_content(100_000_000, origins)
fetches = [
    start_fetch(
        network.binary,
        [f"{routers[0]},{routers[1]}"],
        NAME,
        f"output{index}",
        "--rate-limit",
        "4Mbit/s",
        timeout_s=60,
    )
    for index in range(3)
]


def drain_router(router):
    return run_rankcast(
        network.binary,
        "drain",
        "--router",
        router,
        *NETWORK_KEY_ARGUMENTS,
        "--timeout",
        os.environ.get("DRAIN_TIMEOUT_S", 20),
    )


time.sleep(2)
if not IS_CONTROL:
    require_success(drain_router(routers[0]))
restart_daemon(routers[0])
wait_until_ready(routers[0])
time.sleep(2)
drain = drain_router(routers[1])
report_result(
    drain.exit_code == 0,
    (
        f"second drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s; "
        f"{' '.join(drain.stderr.partition('error:')[2].split())}"
    ),
)
