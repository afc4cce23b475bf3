"""Detects this fault: a fetch of a name under embargo exits 3 instead of 5 while its only path keeps
failing.

Expected: exit 5. With CONTROL=1, the path does not fail.
"""

import time

from harness import report_result, start_relay
from studio import IS_CONTROL, Studio, generate_bytes, get_name

RANKCAST_EXIT_EMBARGOED = 5
PERIOD_S, UP_TIME_S = 2.5, 0.5


def filter_payload(payload, _is_downlink):
    if not packet_times:
        packet_times.append(time.monotonic())
    return payload if IS_CONTROL or (time.monotonic() - packet_times[0]) % PERIOD_S < UP_TIME_S else None


studio = Studio(origin_count=2)
studio.publish_tree("2.0", {"game": generate_bytes(1)}, "--embargo")
time.sleep(3)
for origin in studio.origins:
    origin.kill_process()
time.sleep(3)
packet_times = []
relay = start_relay(studio.router, filter_payload)
fetch = studio.network.fetch_name(get_name("2.0"), [f"{relay},pinned"], timeout_s=5)
report_result(
    fetch.exit_code == RANKCAST_EXIT_EMBARGOED, f"the fetch under embargo gave {fetch.format_outcome()}"
)
