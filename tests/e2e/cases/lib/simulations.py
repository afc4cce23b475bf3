"""Runs GoogleTest simulations of the build with seeds that their suites do not reach by default."""

import os
import re
import subprocess

from harness import require_condition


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
