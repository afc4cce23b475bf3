"""Runs simulations of the build with seeds that the test suites do not reach by default."""

import os
import re
import subprocess

from harness import report_result, require_condition


def run_simulations(binary, program_name, test_names, **environment):
    """Returns the output of the tests `test_names` of the program `program_name` in the build of `binary`."""
    program = binary.parents[1] / "tests/bin" / program_name
    require_condition(program.exists(), f"{program} is not built")
    run = subprocess.run(
        [program, f"--gtest_filter={':'.join(test_names)}", "--gtest_color=no"],
        capture_output=True,
        text=True,
        env={**os.environ, **environment},
    )
    require_condition(
        re.search(rf"\] {len(test_names)} tests? from \d+ test suites? ran", run.stdout),
        f"expected {len(test_names)} tests to run, but {program_name} exited {run.returncode}: {run.stderr}",
    )
    return run.stdout


def report_timing_sweep(binary, seed, timing_count):
    """Ends the case with the result of the `degraded` scenario of `seed` in `timing_count` timings."""
    arguments = [f"--first-seed={seed}", "--seeds=1", "--scenario=degraded", f"--timings={timing_count}"]
    arguments.append(f"--threads={len(os.sched_getaffinity(0))}")
    run = subprocess.run(
        ["nice", binary.with_name("rankcast-testbed"), "check", *arguments], capture_output=True, text=True
    )
    report_result(run.returncode == 0, run.stdout.splitlines()[-1])
