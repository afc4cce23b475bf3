"""Detects this fault: 200 waiting consoles that share one CPU with their routers need 15 s or more to
install a preloaded release of 10 kB.

Expected: all have installed it 10 s after its release time. CONTROL=1 runs 20 consoles.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness import create_network, mount_tmpfs, report_result, require_condition
from operations import IS_CONTROL

BENCHMARK_PATH = Path(__file__).resolve().parents[4] / "bench/release/measure_release.py"
MAX_DELAY_S = 10

binary = create_network().binary
directory = Path("consoles").absolute()
directory.mkdir()
mount_tmpfs(directory, 1 << 30)
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
arguments = [f"--program={binary}", f"--consoles={20 if IS_CONTROL else 200}", "--size-bytes=10000"]
run = subprocess.run(
    [sys.executable, BENCHMARK_PATH, *arguments],
    capture_output=True,
    text=True,
    env={**os.environ, "TMPDIR": str(directory), "XDG_STATE_HOME": str(directory)},
)
match = re.search(r"^installed .* last (\S+) s", run.stdout, re.MULTILINE)
require_condition(match, f"the benchmark exited {run.returncode}: {run.stderr[-500:]}")
report_result(float(match[1]) <= MAX_DELAY_S, f"expected at most {MAX_DELAY_S} s, got {match[0]}")
