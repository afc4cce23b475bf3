"""Detects this fault: a path stays at a router with a slow uplink, although its other router is much faster.

Promise: docs/fetching.md, Choosing routers: a path uses up to four routers if one does not fill its link, and
"routers that wait for their own upstreams stay open, because their uplinks add up".
Trigger: both routers are cold. The first has an uplink of 2.2 Mbit/s, so it delivers one generation per
second. The second has 50 Mbit/s and 200 ms to its origin, and starts 3 s after the fetch. The console has 20
Mbit/s and 160 ms.
Expected: each of three independent consoles finishes within 25 s. The second router alone needs about 7 s,
and the first alone 48 s. CONTROL=1 lowers the first uplink to 0.8 Mbit/s, whose longer gaps outlast a
handshake and a miss.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os
import time

from harness import NAME, create_network, report_result, require_condition

CONSOLE_COUNT, MAX_TIME_S = 3, 25
SLOW_UPLINK_MBPS = 0.8 if os.environ.get("CONTROL") == "1" else 2.2

network = create_network()
origins = network.start_origins(2)
content = network.publish_content(12_000_000, origins)
paths, fast_routers = [], []
for index in range(CONSOLE_COUNT):
    routers = [
        network.start_router(f"slow{index}", [network.add_link(origins[0], SLOW_UPLINK_MBPS, 10)]),
        network.add_router(f"fast{index}", [network.add_link(origins[1], 50, 200)]),
    ]
    paths.append(",".join(str(network.add_link(router, 20, 160)) for router in routers))
    fast_routers.append(routers[1])

fetches = [network.start_fetch(NAME, [path], timeout_s=60) for path in paths]
time.sleep(3)
for router in fast_routers:
    router.start_process()
for fetch in fetches:
    fetch.wait_for_exit(max(0.1, fetch.start_time + MAX_TIME_S - time.monotonic()))
    require_condition(fetch.exit_code in (0, -9), fetch.format_outcome())
finished = [fetch for fetch in fetches if fetch.sha256 == content.sha256]
times = ", ".join(f"{fetch.result['elapsed_s']:.1f} s" for fetch in finished if fetch.result)
report_result(
    len(finished) == CONSOLE_COUNT,
    f"expected {CONSOLE_COUNT} fetches within {MAX_TIME_S} s, got {len(finished)} ({times or 'none'})",
)
