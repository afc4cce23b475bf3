"""Detects this fault in the simulator: a console with a live path times out behind a corrupting router
and an intact one whose uplink carries one generation per second.

Only about 1 in 600 timings shows it, and each change of the protocol selects other ones.
With fewer than 16 cores, it needs CASE_TIMEOUT_S=600.

Expected: no timing of the seed has a violation. CONTROL=1 runs only the first timing.
"""

from harness import create_network
from operations import IS_CONTROL
from simulations import report_timing_sweep

report_timing_sweep(create_network().binary, 8004632, 1 if IS_CONTROL else 600)
