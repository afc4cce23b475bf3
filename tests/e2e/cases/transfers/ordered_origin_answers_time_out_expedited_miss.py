"""Detects this fault in the simulator: a console with a live path times out behind a corrupting router
and an intact one whose uplink carries one generation per second.

Each of its causes showed in only about 1 of 600 timings, and each change of the protocol selects other ones.
The sweep takes 12 CPU minutes.

Expected: no timing of the seed has a violation. CONTROL=1 runs only the first timing.
"""

from harness import create_network
from operations import IS_CONTROL
from simulations import report_timing_sweep

binary = create_network(case_timeout_s=1800).binary
report_timing_sweep(binary, 8004632, 1 if IS_CONTROL else 600)
