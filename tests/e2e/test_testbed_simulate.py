"""The command lines of rankcast-testbed simulate and check."""
import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness.processes import RANKCAST, TIMEOUT_S

SOURCE_DIRECTORY = Path(__file__).parents[2]


def run_testbed(*arguments):
    command = [RANKCAST.with_name("rankcast-testbed"), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


@pytest.fixture(name="scenario_text")
def generate_scenario_text():
    return run_testbed("check", "--print", "loss").stdout


@pytest.mark.parametrize("max_stretch, expected_code", [(10, 0), (0.1, 1)])
def test_exit_code_and_report_follow_the_criteria(scenario_text, tmp_path, max_stretch, expected_code):
    path = tmp_path / "scenario.toml"
    path.write_text(f"{scenario_text}[[criteria]]\nmetric = 'stretch'\nmax = {max_stretch}\n")
    result = run_testbed("simulate", path, "--seed", "7", "--report", tmp_path / "report.json")
    assert result.returncode == expected_code, result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["seed"] == 7
    assert [criterion["passed"] for criterion in report["criteria"]] == [expected_code == 0]


def test_unknown_key_is_an_invalid_scenario(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("schema_version = 1\n[run]\ntimeout = 5\n")
    result = run_testbed("simulate", path)
    assert result.returncode == 2
    assert 'line 3: "run.timeout" is an unknown key' in result.stderr


def test_check_runs_a_seed_range():
    result = run_testbed("check", "--first-seed", "3", "--seeds", "2", "--threads", "2")
    assert result.returncode == 0, result.stdout
    assert result.stdout.endswith("2 of 2 seeds passed\n")


def test_limits_prints_the_times_that_a_report_has(scenario_text, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(scenario_text)
    run_testbed("simulate", path, "--report", tmp_path / "report.json")
    expected_s = json.loads((tmp_path / "report.json").read_text())["limits"]["ordered_mean_s"]
    means = dict(line.split()[:2] for line in run_testbed("limits", path).stdout.splitlines())
    assert float(means["ordered_time_s"]) == pytest.approx(expected_s, rel=1e-3)


def test_generated_release_runs_with_zones(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_bytes(subprocess.check_output(
        [sys.executable, SOURCE_DIRECTORY / "bench/links/write_release.py", "32-cores", "--zones", "2",
         "--console-factor", "0.004", "--time-factor", "0.001", "--without-limits"]))
    result = run_testbed("simulate", path, "--payload", "included", "--report", tmp_path / "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert sum(node["counters"].get("rankcast_redirects_sent_total", 0) for node in report["nodes"]) > 0
    assert report["metrics"]["metered_byte_ratio"]["max"] > 0


def test_clients_of_a_lost_region_meet_the_criteria():
    result = run_testbed("simulate", SOURCE_DIRECTORY / "scenarios/lost-region.toml")
    assert result.returncode == 0, result.stdout + result.stderr
