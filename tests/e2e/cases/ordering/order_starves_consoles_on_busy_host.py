"""Detects this fault: a router that waits for its core admits too few consoles, and idles its port and its
CPU.

Promise: docs/ordered-service.md: no console finishes much later than with equal shares. "If the goodput then
falls, it admits more consoles. If that does not help ... it shares equally."
Trigger: 150 consoles with 2 ms of jitter fill a port of 1.2 Gbit/s. After 8 s, 9 busy loops start on the
router's core, which delay each of its wake-ups by tens of milliseconds. The case needs two cores.
Expected: in the last 12 s, the consoles receive at least 85% of their rate under `--service equal`. With
CONTROL=1, there are no busy loops.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from scale_busy_host import measure_client_mbps

network = create_network()
equal_mbps, ordered_mbps = (
    measure_client_mbps(network, service, 0 if IS_CONTROL else 9) for service in ("equal", "ordered")
)
report_result(
    ordered_mbps >= 0.85 * equal_mbps,
    f"the consoles received {ordered_mbps:.0f} Mbit/s in order, and {equal_mbps:.0f} with equal shares",
)
