"""Detects this fault in the simulator: 4 of 20 consoles have a policer at the rate of their equal share. They
declare the rate of their bursts, so their turns come too late.

Expected: no console takes over 1.25 times its fair time. CONTROL=1 shares the port equally.
"""

from crowd import IS_CONTROL
from harness import create_network, report_result
from port_crowd import simulate_crowd

MAX_STRETCH = 1.25

consoles = simulate_crowd(create_network().binary, [(16, ""), (4, "policer_mbps = 5")], port_mbps=100,
                          content_bytes=20_000_000, service="equal" if IS_CONTROL else "ordered")
stretch = max(float(console["fair_stretch"]) for console in consoles)
report_result(stretch <= MAX_STRETCH, f"expected a fair_stretch of at most {MAX_STRETCH}, got {stretch:.2f}")
