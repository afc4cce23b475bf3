"""Detects this fault in the simulator: in a few random meshes, a fetch with an intact path makes no progress
for more than 1 s.

Each change of the protocol can select other seeds. RANKCAST_MESH_SEED_COUNT=2000 router_faults_test
lists them.

Expected: no seed has such a gap. CONTROL=1 runs seed 0.
"""

import re

from harness import create_network, report_result
from operations import IS_CONTROL
from simulations import run_simulations

binary = create_network().binary
seeds = [0] if IS_CONTROL else [97, 985, 1036, 1517]
output = run_simulations(
    binary,
    "router_faults_test",
    [f"Seeds/RandomMeshTest.RouterFaultsOnlyDelayFetches/{seed}" for seed in seeds],
    RANKCAST_MESH_SEED_COUNT=str(max(seeds) + 1),
)
failures = re.findall(r"^Expected.*", output, re.MULTILINE)
report_result("[  FAILED  ]" not in output, f"{len(failures)} failures in {len(seeds)} seeds: {failures}")
