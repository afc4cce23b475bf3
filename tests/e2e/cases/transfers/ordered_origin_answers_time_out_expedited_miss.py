"""Detects this fault in the simulator: a console with a live path times out behind a corrupting router
and an intact one whose uplink carries one generation per second.

Only about 1 in 600 timings shows it, and each change of the protocol selects other ones.
With fewer than 16 cores, it needs CASE_TIMEOUT_S=600.

Expected: no timing of the seed has a violation. CONTROL=1 runs only the first timing.
"""

import os
import subprocess

from harness import create_network, report_result
from operations import IS_CONTROL

testbed = create_network().binary.with_name("rankcast-testbed")
timing_count = 1 if IS_CONTROL else 600
arguments = ["--first-seed=8004632", "--seeds=1", "--scenario=degraded", f"--timings={timing_count}"]
run = subprocess.run([testbed, "check", *arguments, f"--threads={len(os.sched_getaffinity(0))}"],
                     capture_output=True, text=True)
report_result(run.returncode == 0, run.stdout.splitlines()[-1])
