"""Detects this fault in the simulator: beside a corrupting router, routers still request a generation from
each other 10 s after the last fetch has ended.

About 1 in 30 timings showed it, and each change of the protocol selects other ones.

Expected: no timing of the seed has a violation. CONTROL=1 runs the preceding seed once.
"""

from harness import create_network
from operations import IS_CONTROL
from simulations import report_timing_sweep

seed, timing_count = (14002164, 1) if IS_CONTROL else (14002165, 64)
report_timing_sweep(create_network(case_timeout_s=600).binary, seed, timing_count)
