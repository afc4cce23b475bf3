"""Detects this fault: beside one download with the kernel's BBR, a console keeps a fourteenth of its link.

It runs four links of bench/contention/run_links, and needs `scripts/build tun_link_benchmark`.
Expected: each link meets the goals of that benchmark. CONTROL=1 runs a link without TCP flows.
"""

import os
import subprocess
import sys
from pathlib import Path

from crowd import IS_CONTROL
from harness import create_network, report_result, require_condition

BENCH_DIRECTORY = Path(__file__).resolve().parents[4] / "bench"

# Two BBR flows in a short buffer, a router's uplink beside CUBIC, and one BBR flow that starts first or last.
SEEDS = ["38"] if IS_CONTROL else ["2", "10", "14", "20"]

binary = create_network().binary
result = subprocess.run(
    [sys.executable, "-B", BENCH_DIRECTORY / "contention/measure_links.py", binary, "--max-mbps=30",
     "--parallel=4", "--log=processes.log", "--seeds", *SEEDS],
    env={**os.environ, "PYTHONPATH": str(BENCH_DIRECTORY / "peers")}, capture_output=True, text=True)
print(result.stdout)
require_condition("| starved |" in result.stdout, f"the benchmark has failed: {result.stderr}")
miss_count = result.stdout.count("**") // 2
report_result(result.returncode == 0, f"expected no link to miss a goal, got {miss_count}")
