"""Detects this fault in the simulator: in a few seeds, a console gets a small part of its fair rate, behind
routers with unsynchronized probes or after a slowdown of its link.

Expected: the seeds 1 to 20 all meet the goals that the suite requires of most seeds. CONTROL=1 requires
them only of seed 1.
"""

import re

from harness import create_network, report_result
from operations import IS_CONTROL
from simulations import run_simulations

TEST_NAMES = [
    "ContentionTest.SendersWithUnsynchronizedClocksDoNotCollapse",
    "Paths/LinkBehaviorTest.RecoversFromASlowdownWithMarks/5Mbps",
]

binary = create_network().binary
seed_count = 1 if IS_CONTROL else 20
output = run_simulations(binary, "congestion_test", TEST_NAMES, RANKCAST_SEED_COUNT=str(seed_count))
failed_seeds = sorted({int(seed) for seed in re.findall(r"^seed (\d+): ", output, re.MULTILINE)})
report_result(
    not failed_seeds and "[  FAILED  ]" not in output, f"expected no failed seed, got {failed_seeds}"
)
