"""Detects this fault: consoles that overflow together each get the whole `--overflow-limit`.

Promise: docs/overflow.md: "The router divides the limit equally among the remote clients that receive data",
and consoles move "without herding".
Trigger: 60 consoles with 40 Mbit/s start together at a port of 100 Mbit/s. The router of another region has
`--overflow-limit 50Mbit/s`.
Expected: in no period of 5 s does it send more than 1.5 times its limit. With CONTROL=1, the consoles start
0.25 s apart.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import get_console_address, read_metrics
from crowds import Crowd
from harness import NAME, create_network, report_result, require_condition
from operations import IS_CONTROL, wait_until_ready

CONSOLE_COUNT, LIMIT_BPS, PERIOD_S, SAMPLE_INTERVAL_S = 60, 50e6, 5, 0.25

network = create_network()
origins = network.start_origins(2)
home, remote = (
    network.start_router(
        f"edge{region}",
        origins,
        {"public-address": "127.0.0.1:{port}", "client-prefix": [f"127.{region}.0.0/16"], **limit},
    )
    for region, limit in (
        (1, {"egress-limit": "100Mbit/s"}),
        (2, {"overflow-limit": f"{LIMIT_BPS:.0f}bit/s"}),
    )
)
wait_until_ready(*origins, home, remote)
network.publish_content(20_000_000, origins)
time.sleep(2)
crowd, samples = Crowd(network), []
while crowd.get_time() < 25:
    for _ in range(min(1 if IS_CONTROL else CONSOLE_COUNT, CONSOLE_COUNT - len(crowd.consoles))):
        crowd.start_console(
            NAME, [f"{home},source={get_console_address(len(crowd.consoles))}"], "--rate-limit", "40Mbit/s"
        )
    samples.append((crowd.get_time(), read_metrics(remote.address)["rankcast_remote_client_bytes_total"]))
    time.sleep(SAMPLE_INTERVAL_S)
require_condition(samples[-1][1] > 0, "no console has moved to the other region")


def compute_peak_bps(period_s):
    later_samples = samples[round(period_s / SAMPLE_INTERVAL_S):]
    return max(8 * (end[1] - start[1]) / (end[0] - start[0]) for start, end in zip(samples, later_samples))


report_result(
    compute_peak_bps(PERIOD_S) <= 1.5 * LIMIT_BPS,
    (
        f"the traffic to the other region peaked at {compute_peak_bps(PERIOD_S) / 1e6:.0f} Mbit/s over "
        f"{PERIOD_S} s, and at {compute_peak_bps(1) / 1e6:.0f} Mbit/s over 1 s; the limit is "
        f"{LIMIT_BPS / 1e6:.0f} Mbit/s"
    ),
)
