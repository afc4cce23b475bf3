"""Detects this fault: a router with little CPU time spends it on its consoles' reconnections, and sends no
Data.

Promise: timeouts cause no retransmission storm. docs/ordered-service.md: a router's "own CPU" counts as a
port.
Trigger: 150 consoles fill a port of 1.2 Gbit/s, which takes about a fifth of a core. After 8 s, 16 busy loops
start on the router's core. A seventeenth of it suffices for 300 Mbit/s. The case needs two cores.
Expected: in the last 12 s, the consoles receive at least 75 Mbit/s. With CONTROL=1, there are 3 busy loops.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from scale_busy_host import measure_client_mbps

rate_mbps = measure_client_mbps(create_network(), "default", 3 if IS_CONTROL else 16)
report_result(rate_mbps >= 75, f"the consoles received {rate_mbps:.0f} Mbit/s")
