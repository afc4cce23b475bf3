"""A pytest plugin that starts the longest tests first, so that no long test is the last to run."""
import collections
import os
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).resolve().parents[1] / "durations.txt"
# The order of shorter tests does not matter, so the file omits them.
MIN_RECORDED_DURATION_S = 15


def get_test_name(node_id):
    """Removes the directory, and the suffix with which xdist names the group."""
    return node_id.removeprefix("tests/e2e/").partition("@")[0]


def get_group_name(item):
    """A test without an xdist_group is a group by itself."""
    marker = item.get_closest_marker("xdist_group")
    return marker.args[0] if marker else item.nodeid


def read_durations():
    rows = (line.split(" ", 1) for line in DURATIONS_PATH.read_text().splitlines())
    return {name: int(duration_s) for duration_s, name in rows}


class DurationRecorder:
    def __init__(self):
        self._durations_s = collections.Counter()

    def pytest_runtest_logreport(self, report):
        if not report.skipped or hasattr(report, "wasxfail"):
            self._durations_s[get_test_name(report.nodeid)] += report.duration

    def pytest_sessionfinish(self):
        durations_s = read_durations() | {name: round(value) for name, value in self._durations_s.items()}
        DURATIONS_PATH.write_text("".join(f"{value} {name}\n" for name, value in sorted(durations_s.items())
                                          if value >= MIN_RECORDED_DURATION_S))


def pytest_configure(config):
    if "RANKCAST_RECORD_DURATIONS" in os.environ and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(trylast=True)  # After pytest has ordered the tests by their fixtures.
def pytest_collection_modifyitems(items):
    durations_s = read_durations()
    group_durations_s = collections.Counter()
    for item in items:
        group_durations_s[get_group_name(item)] += durations_s.get(get_test_name(item.nodeid), 1)
    items.sort(key=lambda item: -group_durations_s[get_group_name(item)])
