"""Runs the scripts and scenarios of cases/, each of which reproduces one fault. See docs/development.md."""
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import RANKCAST
from harness.case_sources import read_used_source
from harness.processes import has_sanitizer

CASES_DIRECTORY = Path(__file__).resolve().parent / "cases"
EXIT_PASSED, EXIT_FAULT, EXIT_SKIPPED = 0, 1, 77
REQUIRED_DEVICES = {"/dev/loop-control": r"Volume|mount_xfs|\bloop\b", "/dev/fuse": r"exfat|ntfs|bindfs"}
REQUIREMENT_PATTERN = r"RANKCAST_(?:(?:LIBRARY_)?[0-9A-F]{7,8}|LIBCURL_[0-9_]+|[A-Z_]+_CASES)\b"
SCENARIO_TIMEOUT_S = 1200  # It only detects a hang.
# These pin their processes, or compare times that a concurrent case can double.
EXCLUSIVE_CASES = {"small_fetch_exceeds_factor_two_in_burst_loss", "starved_host_delays_waiting_consoles",
                   "tcp_crowd_never_reconnects_after_pause", "kernel_tcp_starves_console",
                   "referrals_starve_consoles_behind_saturated_parent"}


class FaultDetected(AssertionError):
    """Distinguishes the fault of a case from a failure of its setup, which is never expected."""


def list_requirements(path, source):
    """Returns the environment variables that the case needs. `source` is that of read_used_source()."""
    variables = set(re.findall(REQUIREMENT_PATTERN, source))
    if "wine_client" in source:
        variables.add("RANKCAST_WINDOWS_CASES")
    if "report_timing_sweep" in source:
        variables.add("RANKCAST_SWEEP_CASES")
    elif path.parent.name == "transfers" and "run_simulations" not in source:
        variables.add("RANKCAST_REAL_TIME_CASES")
    return variables


def make_parameter(path):
    marks, source = [], read_used_source(path)
    if variables := sorted(list_requirements(path, source)):
        is_missing = not all(variable in os.environ for variable in variables)
        marks.append(pytest.mark.skipif(is_missing, reason=f"needs {' and '.join(variables)}"))
        marks.append(pytest.mark.has_requirement)
    if path.stem in EXCLUSIVE_CASES:
        marks.append(pytest.mark.exclusive)
    for device, pattern in REQUIRED_DEVICES.items():
        if re.search(pattern, source):
            marks.append(pytest.mark.skipif(not os.path.exists(device), reason=f"needs {device}"))
    if path.stem in (path.parent / "known_failures.txt").read_text().split():
        marks.append(pytest.mark.xfail(raises=FaultDetected, reason="see docs/known-issues.md"))
    return pytest.param(path, id=f"{path.parent.name}-{path.stem}", marks=marks)


@pytest.fixture(scope="module", autouse=True)
def require_namespaces():
    if subprocess.run(["unshare", "--mount", "--net", "--pid", "--fork", "true"]).returncode != 0:
        pytest.skip("needs root, for mount, network and PID namespaces")
    if has_sanitizer():
        pytest.skip("the cases preload libraries and limit memory, which a sanitizer does not allow")


@pytest.mark.parametrize("path", [make_parameter(path) for path in sorted(CASES_DIRECTORY.glob("*/*.py"))
                                  if path.parent.name != "lib"])
def test_case(path):
    result = subprocess.run([sys.executable, "-B", path, RANKCAST], capture_output=True, text=True,
                            errors="replace", env={**os.environ, "PYTHONPATH": str(CASES_DIRECTORY / "lib")})
    output = result.stdout + result.stderr
    if result.returncode == EXIT_FAULT and re.search(r"^FAIL: ", result.stdout, re.MULTILINE):
        raise FaultDetected(output)
    if result.returncode == EXIT_SKIPPED:
        pytest.skip(result.stdout.splitlines()[-1])
    assert result.returncode == EXIT_PASSED, output


@pytest.mark.parametrize("path", [make_parameter(path) for path in sorted(CASES_DIRECTORY.glob("*/*.toml"))])
def test_scenario(path, tmp_path):
    """Simulates the scenario in virtual time. A missed criterion is its fault."""
    report_path = tmp_path / "report.json"
    command = [RANKCAST.with_name("rankcast-testbed"), "simulate", "--payload", "omitted", path]
    result = subprocess.run([*command, "--report", report_path],
                            cwd=tmp_path, capture_output=True, text=True, timeout=SCENARIO_TIMEOUT_S)
    output = result.stdout + result.stderr
    assert result.returncode in (EXIT_PASSED, EXIT_FAULT) and report_path.exists(), output
    report = json.loads(report_path.read_text())
    if report["result"] == "failed":
        raise FaultDetected(f"{report['criteria']}\n{output}")
    assert report["result"] == "passed", output
