"""Detects this fault in the simulator: a router with a 4 MiB cache corrupts 5% of its slices, and consoles
with two links to it get no slice for 15 s.

Expected: each fetch succeeds. CONTROL=1 uses a cache of 64 MiB.
"""

from harness import create_network, report_result
from small_cache_crowd import simulate_consoles

FAULT = '{ action = "corrupt_payload", group = "edge", probability = 0.05, at_s = 6 }'

binary = create_network().binary
for seed in range(1, 5):
    consoles = simulate_consoles(binary, seed, console_count=12, timeout_s=15, faults=FAULT)
    if failure_count := sum(console["outcome"] != "success" for console in consoles):
        break
report_result(failure_count == 0, f"expected no failed fetch, got {failure_count} with seed {seed}")
