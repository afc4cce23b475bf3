"""A short run of the promise check in tests/promises, and histories that its checker must reject."""
import dataclasses
import os
import subprocess
import sys

import pytest
from harness import RANKCAST, SOURCE_DIRECTORY

from tests.promises.checker import Checker
from tests.promises.history import (DaemonExit, Fault, History, Operation, StoreSnapshot, read_history,
                                    write_history)

ORIGINS = ["origin0", "origin1"]
FAILURE = {"message": "error: reason", "sha256": None, "observed_sha256s": []}
TIMEOUT = {**FAILURE, "exit_code": 3, "end_s": 70}
KEPT_REPORT = {"sha256": "correct", "size_bytes": 100, "resumed_bytes": 100}


def make_publish(**changes):
    report = {"content_id": "id", "origins": [{"store_id": origin, "confirmed": True} for origin in ORIGINS]}
    publish = Operation("publish", "/name", ORIGINS, start_s=1, end_s=2, sha256="correct", report=report,
                        stored_on=ORIGINS, confirmed_by=ORIGINS)
    return dataclasses.replace(publish, **changes)


def make_fetch(**changes):
    fetch = Operation("fetch", "/name", ["edge0"], start_s=10, end_s=11, sha256="correct",
                      report={"sha256": "correct", "resumed_bytes": 0}, observed_sha256s=["correct"])
    return dataclasses.replace(fetch, **changes)


def make_history(records):
    fields = ([record for record in records if isinstance(record, record_type)]
              for record_type in (Operation, Fault, DaemonExit, StoreSnapshot))
    return History(1, ["client-edge0", "edge0-parent0", "parent0-origin0", "parent0-origin1"], *fields)


def find_violated_promises(records):
    return {violation.promise for violation in Checker(make_history(records), 3).find_violations()}


VALID_HISTORIES = {
    "success": [make_publish(), make_fetch(), StoreSnapshot("origin0", 5, ["correct"]),
                DaemonExit("edge0", 20, 0, 0)],
    "timeout_during_an_outage": [make_publish(), make_fetch(**TIMEOUT), Fault("kill", "parent0", 9)],
    "timeout_without_a_holder": [make_publish(), make_fetch(**TIMEOUT), Fault("wipe", "origin0", 4, 5),
                                 Fault("pause", "origin1", 3)],
    "not_found_during_the_publish": [make_publish(end_s=10.5), make_fetch(**FAILURE, exit_code=4)],
    "kept_output": [make_publish(), make_fetch(previous_sha256="correct", report=KEPT_REPORT)],
    "slow_progress": [make_publish(), make_fetch(end_s=16, progress_times_s=[12, 14])],
}

INVALID_HISTORIES = [
    ("integrity atomic_output", [make_publish(sha256="other"), make_fetch()]),
    ("integrity atomic_output", [make_publish(), make_fetch(sha256="truncated")]),
    ("integrity atomic_output",
     [make_publish(targets=["origin0"] * 2, exit_code=3, message="error: reason"), make_fetch()]),
    ("integrity", [make_publish(), make_fetch(sha256=None)]),
    ("integrity", [make_publish(), make_fetch(report={"sha256": "other", "resumed_bytes": 0})]),
    ("integrity", [make_publish(sha256="other"), make_publish(exit_code=-9, interruption="SIGKILL"),
                   make_fetch(content_id="id")]),
    ("atomic_output", [make_publish(), make_fetch(observed_sha256s=["truncated", "correct"])]),
    ("atomic_output", [make_publish(), make_fetch(previous_sha256="old", observed_sha256s=[None])]),
    ("atomic_output", [make_fetch(**TIMEOUT, previous_sha256="old")]),
    ("atomic_output", [make_publish(), make_fetch(other_files=["output.rankcast-part"])]),
    ("explicit_error", [make_fetch(**FAILURE, exit_code=-11)]),
    ("explicit_error", [make_fetch(**FAILURE, exit_code=-9, interruption="hang")]),
    ("explicit_error", [make_fetch(**{**TIMEOUT, "message": ""})]),
    ("explicit_error", [make_publish(), make_fetch(is_key_trusted=False)]),
    ("not_found", [make_publish(), make_fetch(**FAILURE, exit_code=4)]),
    ("progress", [make_publish(), make_fetch(end_s=20, progress_times_s=[11, 19])]),
    ("progress", [make_publish(), make_fetch(**TIMEOUT), Fault("kill", "parent0", 9, 60)]),
    ("progress", [make_publish(), make_fetch(**TIMEOUT), Fault("kill", "origin0", 9)]),
    ("progress", [make_publish(), make_fetch(**TIMEOUT), Fault("mutate", "client-edge0", 9)]),
    ("progress", [make_publish(), make_fetch(**FAILURE, exit_code=3, timeout_s=1, phase="single_origin")]),
    ("time_limits", [make_fetch(**FAILURE, exit_code=3)]),
    ("time_limits", [make_fetch(**TIMEOUT, deadline_s=5)]),
    ("resume", [make_publish(), make_fetch(staged_bytes=262_144)]),
    ("resume", [make_publish(), make_fetch(report=KEPT_REPORT)]),
    ("resume",
     [make_publish(), make_fetch(previous_sha256="correct", report={**KEPT_REPORT, "resumed_bytes": 0})]),
    ("unpublish", [make_publish(), Operation("unpublish", "/name", ORIGINS), make_fetch(phase="recovery")]),
    ("two_copies", [make_publish(stored_on=["origin1"])]),
    ("two_copies", [make_publish(report={"origins": [{"store_id": "same", "confirmed": True}] * 2})]),
    ("immutability", [make_publish(), make_publish(sha256="other")]),
    ("immutability", [make_publish(), make_publish(exit_code=7, message="error: reason")]),
    ("publish_progress", [make_publish(exit_code=3, message="error: reason", end_s=61)]),
    ("replication", [make_publish(), StoreSnapshot("origin0", 5, ["damaged"])]),
    ("daemon_exit", [DaemonExit("edge0", 20, -6, -9)]),
]


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_checker_accepts_valid_history(name, tmp_path):
    assert not find_violated_promises(VALID_HISTORIES[name])
    history = make_history(VALID_HISTORIES[name])
    write_history(history, tmp_path / "history.json")
    assert read_history(tmp_path / "history.json") == history


@pytest.mark.parametrize("expected_promises, records", INVALID_HISTORIES)
def test_checker_rejects_invalid_history(expected_promises, records):
    assert find_violated_promises(records) == set(expected_promises.split())


def test_promises_hold_under_random_faults(tmp_path):
    # This stall limit detects only hangs, so that the result does not depend on the machine's speed.
    arguments = ["--program", RANKCAST, "--seed", "1", "--duration", "10", "--stall-limit", "25"]
    subprocess.run([sys.executable, "-m", "tests.promises", *arguments], cwd=SOURCE_DIRECTORY, check=True,
                   env={**os.environ, "TMPDIR": str(tmp_path)})
