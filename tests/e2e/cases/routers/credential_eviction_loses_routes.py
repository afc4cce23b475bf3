"""Detects this fault: a router that has seen about 500 runs of origins discards the credentials of new ones,
and never gets their routes.

Promise: docs/routing.md: routers learn a route to every origin.
Trigger: one origin restarts in a loop. All origins then restart while the edge router's parent is down, so
that the edge receives their credentials together, as its table reaches the limit. With CONTROL=1, the loop
has 20 restarts.
Expected: the edge has a route to each origin, confirms a published name, and denies an unknown one.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, get_status, stop_daemon, wait_until_ready

ORIGIN_COUNT = 4
MAX_KNOWN_RUN_COUNT = 512
RESTART_COUNT = 20 if IS_CONTROL else MAX_KNOWN_RUN_COUNT - 2 * ORIGIN_COUNT + 1

network = create_network(900)
origins = network.start_origins(ORIGIN_COUNT)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, edge)
network.publish_content(100_000, origins)


def list_reachable_origins(router):
    return {route["origin"] for route in get_status(router)["routes"] if route["next_hops"]}


def require_route_count(router, expected_count):
    deadline = time.monotonic() + 30
    while len(list_reachable_origins(router)) != expected_count:
        require_condition(
            time.monotonic() < deadline, f"{router.label} does not reach {expected_count} origins"
        )
        time.sleep(0.005)


for _ in range(RESTART_COUNT):
    stop_daemon(origins[0])
    require_route_count(edge, ORIGIN_COUNT - 1)
    origins[0].start_process()
    require_route_count(edge, ORIGIN_COUNT)

stop_daemon(parent)
require_route_count(edge, 0)
for origin in origins:
    stop_daemon(origin)
    origin.start_process()
edge.process.send_signal(signal.SIGSTOP)  # It connects after its parent has all routes.
parent.start_process()
require_route_count(parent, ORIGIN_COUNT)
edge.process.send_signal(signal.SIGCONT)

wait_until(lambda: len(list_reachable_origins(edge)) == ORIGIN_COUNT, 20)
route_count = len(list_reachable_origins(edge))
is_confirmed = network.fetch_name(NAME, [edge]).result.get("confirmed_by_origins")
unknown_fetch = network.fetch_name(f"{NAME}-unknown", [edge])
report_result(
    route_count == ORIGIN_COUNT and is_confirmed and unknown_fetch.exit_code == 4,
    f"the edge reaches {route_count} of {ORIGIN_COUNT} origins; confirmed_by_origins is {is_confirmed}, "
    f"and an unknown name exits {unknown_fetch.exit_code}",
)
