"""Detects this fault: a crowd collects at a slow router that reports no load, beside an idle region.

Promise: docs/overflow.md: the consoles of a full port "move to routers that serve them earlier", "without
herding", and a console "moves only if it gains".
Trigger: a region has a router of 20 Mbit/s, and one of 10 Mbit/s with `--service equal`. Another region has
an idle router of 100 Mbit/s. 40 consoles fetch 12 MB each.
Expected: all finish within twice the time that the three ports need together. With CONTROL=1, the second
router has the default policy.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import get_console_address
from crowds import IP_BYTES_PER_CONTENT_BYTE, Crowd, get_rollout
from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, wait_until_ready

CONSOLE_COUNT, SIZE_BYTES, TOTAL_PORT_BPS = 40, 12_000_000, 130e6


def start_edge(label, region, port_mbps, **settings):
    return network.start_router(
        label,
        origins,
        {
            "public-address": "127.0.0.1:{port}",
            "client-prefix": [f"127.{region}.0.0/16"],
            "egress-limit": f"{port_mbps}Mbit/s",
            **settings,
        },
    )


network = create_network()
origins = network.start_origins(2)
home, remote = start_edge("home", 1, 20), start_edge("remote", 2, 100)
slow = start_edge("slow", 1, 10, service="ordered" if IS_CONTROL else "equal")
wait_until_ready(*origins, home, remote, slow)
network.publish_content(SIZE_BYTES, origins)
time.sleep(2)
crowd = Crowd(network)
for index in range(CONSOLE_COUNT):
    crowd.start_console(NAME, [f"{home},source={get_console_address(index)}"], "--rate-limit", "10Mbit/s")
pooled_time_s = IP_BYTES_PER_CONTENT_BYTE * 8 * CONSOLE_COUNT * SIZE_BYTES / TOTAL_PORT_BPS
has_finished = wait_until(lambda: not crowd.list_running_consoles(), 2 * pooled_time_s)
require_condition(not any(console.exit_code for console in crowd.consoles), "a fetch has failed")
face_counts = {
    router["address"]: router["client_faces"] for router in get_rollout(network, NAME, home)["routers"]
}
report_result(
    has_finished,
    (
        f"{len(crowd.list_running_consoles())} of {CONSOLE_COUNT} consoles are unfinished after"
        f" {crowd.get_time():.0f} s; the ports need {pooled_time_s:.0f} s; the slow router has"
        f" {face_counts[slow.address]} clients, and the remote one {face_counts[remote.address]}"
    ),
)
