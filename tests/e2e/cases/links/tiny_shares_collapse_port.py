"""Detects this fault in the simulator: at a share of 15 kbit/s per console, TCP handshakes fill the port,
and it passes hardly any Data.

Expected: each fetch succeeds; equal shares need about 45 s. CONTROL=1 uses a port of 10 Mbit/s.
"""

from crowd import IS_CONTROL
from harness import create_network, report_result
from port_crowd import simulate_crowd

consoles = simulate_crowd(create_network().binary, [(64, "")], port_mbps=10 if IS_CONTROL else 1,
                          content_bytes=80_000)
failure_count = sum(console["outcome"] != "success" for console in consoles)
report_result(failure_count == 0, f"expected no failed fetch, got {failure_count} of {len(consoles)}")
