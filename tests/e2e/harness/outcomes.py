"""A pytest plugin that appends one line per test to the file RANKCAST_OUTCOMES_PATH.

The tab-separated columns are the test, its outcome, the reason of a skip, and the duration in seconds.
"""
import os

from .scheduling import get_test_name


class OutcomeRecorder:
    def __init__(self, path):
        self._path = path

    def pytest_runtest_logreport(self, report):
        if report.when != "call" and report.passed:
            return
        outcome, reason = report.outcome, ""
        if hasattr(report, "wasxfail"):
            outcome = "xfailed" if report.skipped else "xpassed"
        elif report.skipped:
            reason = " ".join(report.longrepr[2].removeprefix("Skipped: ").split())
        with open(self._path, "a") as file:
            file.write(f"{get_test_name(report.nodeid)}\t{outcome}\t{reason}\t{report.duration:.0f}\n")


def pytest_configure(config):
    if "RANKCAST_OUTCOMES_PATH" in os.environ and not hasattr(config, "workerinput"):
        config.pluginmanager.register(OutcomeRecorder(os.environ["RANKCAST_OUTCOMES_PATH"]))
