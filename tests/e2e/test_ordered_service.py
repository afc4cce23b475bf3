"""Compares ordered with equal service in virtual time, on random crowds with mixed access links."""
import subprocess
import sys
from pathlib import Path

import pytest

from harness.processes import RANKCAST, has_sanitizer

BENCHMARK = Path(__file__).parents[2] / "bench/links/compare_service.py"


# In release 0.5.0, a console of each of these crowds has a ratio of 2.3 to 4.7.
@pytest.mark.parametrize("seed", [33, 60, 102, 108, 114])
def test_no_console_takes_twice_as_long_as_with_equal_service(seed):
    if has_sanitizer():
        pytest.skip("the simulations would take minutes")
    result = subprocess.run(
        [sys.executable, "-B", BENCHMARK, "--testbed", RANKCAST.with_name("rankcast-testbed"),
         "--runs=ordered", f"--first-seed={seed}", "--seed-count=1", "--max-ratio=2", "--max-mean-ratio=1.1"],
        capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
