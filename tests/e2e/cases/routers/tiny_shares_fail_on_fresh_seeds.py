"""Detects this fault in the simulator: at a share of 15 kbit/s per console, fetches exit 3 on a live path.

Promise: docs/guarantees.md, P4: a fetch with a live path and at most 10% loss finishes.
Trigger: the crowd of tiny_shares_collapse_port, with 12 further seeds and with buffers of 30 and 300 ms.
Expected: each fetch succeeds. With CONTROL=1, the port has 10 Mbit/s.
It runs only with RANKCAST_SWEEP_CASES=1, because it needs much CPU time.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from port_crowd import GROUP, SCENARIO
from scale import count_failed_fetches, simulate_scenario

network = create_network()
text = SCENARIO.format(
    service="ordered", content_bytes=80_000, port_mbps=10 if IS_CONTROL else 1
) + GROUP.format(name="console", count=64, link_keys="")
counts = [
    count_failed_fetches(
        simulate_scenario(network, text.replace("buffer_ms = 30", f"buffer_ms = {buffer_ms}"), seed)
    )
    for buffer_ms in (30, 300)
    for seed in range(9101, 9113)
]
report_result(
    not any(counts),
    (
        f"{sum(map(bool, counts))} of {len(counts)} runs had a failed fetch, "
        f"and the worst had {max(counts)} of 64"
    ),
)
