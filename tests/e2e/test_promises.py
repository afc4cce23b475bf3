"""Short runs of the promise check in tests/promises, and histories that its checker must reject."""
import dataclasses
import itertools
import math
import os
import random
import subprocess
import sys

import pytest
from harness import RANKCAST, SOURCE_DIRECTORY

from tests.promises.checker import Checker
from tests.promises.crowd_checker import CrowdChecker
from tests.promises.history import (DaemonExit, Fault, History, Operation, StoreSnapshot, read_history,
                                    write_history)
from tests.promises.linearizability import Event, find_unordered_event
from tests.promises.release_checker import ReleaseChecker
from tests.promises.trees import get_secret

ORIGINS = ["origin0", "origin1"]
FAILURE = {"message": "error: reason", "sha256": None, "observed_sha256s": []}
TIMEOUT = {**FAILURE, "exit_code": 3, "end_s": 70}
AMBIGUOUS = {"exit_code": 3, "timeout_s": 1, "message": "error: it may still take effect"}
CONTENDED = {"exit_code": 3, "message": "error: other publishers have changed the name"}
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


def make_unpublish(**changes):
    return dataclasses.replace(Operation("unpublish", "/name", ORIGINS, start_s=6, end_s=7), **changes)


def make_query(kind, **changes):
    report = {"sha256": "correct"} if kind == "info" else {"publications": []}
    query = Operation(kind, "/name", ["edge0"], start_s=10, end_s=11, report=report)
    return dataclasses.replace(query, **changes)


def make_history(records, origin_count=2):
    fields = ([record for record in records if isinstance(record, record_type)]
              for record_type in (Operation, Fault, DaemonExit, StoreSnapshot))
    links = [f"{node}-origin{index}" for node in ("parent0", "publisher") for index in range(origin_count)]
    return History(1, ["client-edge0", "edge0-parent0", *links], *fields)


def find_violated_promises(records, origin_count=2):
    checker = Checker(make_history(records, origin_count), 3)
    return {violation.promise for violation in checker.find_violations()}


VALID_HISTORIES = {
    "success": [make_publish(), make_fetch(), StoreSnapshot("origin0", 5, ["correct"]),
                DaemonExit("edge0", 20, 0, 0)],
    "timeout_during_an_outage": [make_publish(), make_fetch(**TIMEOUT), Fault("kill", "parent0", 9)],
    "timeout_without_a_holder": [make_publish(), make_fetch(**TIMEOUT), Fault("wipe", "origin0", 4, 5),
                                 Fault("pause", "origin1", 3)],
    "not_found_during_the_publish": [make_publish(end_s=10.5), make_fetch(**FAILURE, exit_code=4)],
    "kept_output": [make_publish(), make_fetch(previous_sha256="correct", report=KEPT_REPORT)],
    "slow_progress": [make_publish(), make_fetch(end_s=16, progress_times_s=[12, 14])],
    "republish": [make_publish(sha256="other"), make_unpublish(), make_publish(start_s=8, end_s=9),
                  make_fetch()],
    "last_known_record": [make_publish(), make_unpublish(), make_fetch(), Fault("kill", "parent0", 5),
                          make_query("info", message="warning: outdated")],
    "late_effect": [make_publish(), make_unpublish(**AMBIGUOUS), make_fetch(),
                    make_query("list", start_s=12, end_s=13)],
}

INVALID_HISTORIES = [
    ("integrity atomic_output linearizability", [make_publish(sha256="other"), make_fetch()]),
    ("integrity atomic_output", [make_publish(), make_fetch(sha256="truncated")]),
    ("integrity atomic_output linearizability",
     [make_publish(targets=["origin0"] * 2, exit_code=3, message="error: reason"), make_fetch()]),
    ("integrity", [make_publish(), make_fetch(sha256=None)]),
    ("integrity linearizability",
     [make_publish(), make_fetch(report={"sha256": "other", "resumed_bytes": 0})]),
    ("integrity linearizability",
     [make_publish(sha256="other"), make_publish(exit_code=-9, interruption="SIGKILL"),
      make_fetch(content_id="id")]),
    ("atomic_output", [make_publish(), make_fetch(observed_sha256s=["truncated", "correct"])]),
    ("atomic_output", [make_publish(), make_fetch(previous_sha256="old", observed_sha256s=[None])]),
    ("atomic_output", [make_fetch(**TIMEOUT, previous_sha256="old")]),
    ("atomic_output", [make_publish(), make_fetch(other_files=["output.rankcast-part"])]),
    ("explicit_error", [make_fetch(**FAILURE, exit_code=-11)]),
    ("explicit_error", [make_fetch(**FAILURE, exit_code=-9, interruption="hang")]),
    ("explicit_error", [make_fetch(**{**TIMEOUT, "message": ""})]),
    ("explicit_error", [make_publish(), make_fetch(is_key_trusted=False)]),
    ("not_found linearizability", [make_publish(), make_fetch(**FAILURE, exit_code=4)]),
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
    ("unpublish linearizability", [make_publish(), make_unpublish(), make_fetch(phase="recovery")]),
    ("two_copies", [make_publish(stored_on=["origin1"])]),
    ("two_copies", [make_publish(report={"origins": [{"store_id": "same", "confirmed": True}] * 2})]),
    ("immutability linearizability", [make_publish(), make_publish(sha256="other")]),
    ("immutability linearizability", [make_publish(), make_publish(exit_code=7, message="error: reason")]),
    ("publish_progress", [make_publish(exit_code=3, message="error: reason", end_s=61)]),
    ("replication", [make_publish(), StoreSnapshot("origin0", 5, ["damaged"])]),
    ("linearizability", [make_publish(), make_unpublish(), make_fetch()]),
    ("linearizability", [make_publish(), make_unpublish(), make_fetch(start_s=5)]),
    ("linearizability", [make_publish(), make_unpublish(), make_query("info"), Fault("kill", "parent0", 5)]),
    ("linearizability", [make_publish(), make_query("list")]),
    ("linearizability", [make_publish(), make_unpublish(exit_code=4, message="error: reason")]),
    ("linearizability", [make_publish(**{**AMBIGUOUS, "message": "error: no effect"}), make_fetch()]),
    ("linearizability", [make_publish(), make_unpublish(**AMBIGUOUS), make_query("list"),
                         make_query("info", start_s=12, end_s=13)]),
    ("query_progress", [make_publish(), make_query("info", message="warning: outdated")]),
    ("query_progress", [make_query("list", **TIMEOUT)]),
    ("publish_progress", [make_publish(**CONTENDED), make_publish(), make_unpublish()]),
    ("contended_progress", [make_publish(**CONTENDED), make_unpublish(start_s=1)]),
    ("publish_progress", [make_unpublish(**TIMEOUT)]),
    ("explicit_error", [make_unpublish(exit_code=5, message="error: reason", has_secondary_key=True)]),
    ("explicit_error", [make_publish(), make_fetch(expected_exit_code=4)]),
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


@pytest.mark.parametrize("faults, has_majority", [
    ([Fault("kill", "origin3", 0)], True),
    ([Fault("kill", "origin3", 0), Fault("partition", "publisher-origin2", 0)], True),
    ([Fault("kill", "origin3", 0), Fault("partition", "parent0-origin2", 0)], False),
    ([Fault("kill", "origin3", 0), Fault("wipe", "origin2", 0, 0.5)], False),
    ([Fault("kill", "origin3", 0), Fault("wipe", "origin2", 0, 0.5), Fault("catch_up", "origin2", 0.5, 0.6)],
     True),
    ([Fault("wipe", "origin3", 0, 0.5), Fault("wipe", "origin2", 0, 0.5)], True)])
def test_checker_requires_a_publish_to_succeed_with_a_majority(faults, has_majority):
    violated_promises = find_violated_promises([make_publish(**TIMEOUT), *faults], origin_count=4)
    assert violated_promises == ({"publish_progress"} if has_majority else set())


@pytest.mark.parametrize("expected_promise, changes, other_end_s, faults", [
    ("", {"end_s": 21}, 20, []),
    ("progress", {"end_s": 21}, 15, []),
    ("fair_time", {"end_s": 40}, 39, []),
    ("", {"end_s": 40}, 39, [Fault("kill", "parent0", 20, 30)]),
    ("wait", {**FAILURE, "exit_code": 3, "timeout_s": 4, "end_s": 15}, 20, []),
    ("", {**FAILURE, "exit_code": 3, "timeout_s": 4, "end_s": 15}, 20, [Fault("kill", "edge0", 9)])])
def test_crowd_checker_judges_a_waiting_console(expected_promise, changes, other_end_s, faults):
    def make_report(size_bytes):
        return {"sha256": "correct", "resumed_bytes": 0, "size_bytes": size_bytes}

    served = make_fetch(end_s=other_end_s, progress_times_s=list(range(11, other_end_s)),
                        report=make_report(30))
    history = make_history([make_publish(), served, make_fetch(report=make_report(5), **changes), *faults])
    history.port_bits_per_s = history.link_bits_per_s = 8
    violations = CrowdChecker(history, 3).find_violations()
    assert {violation.promise for violation in violations} == set(expected_promise.split())


OLD_FILES = {"game": "old", "dropped": "old"}
PROBED_FILES = OLD_FILES | {".rankcast-staging-renamed-probe": "empty"}
NEW_FILES = {"game": "new", f"secrets/{get_secret('/new')}": "new"}


def make_console_command(kind, start_s, **changes):
    operation = Operation(kind, "/live", ["edge0"], start_s=start_s, end_s=start_s + 1, output="game",
                          files=OLD_FILES, message="error: reason")
    return dataclasses.replace(operation, **changes)


@pytest.mark.parametrize("expected_promise, kind, start_s, changes", [
    ("", "fetch", 30, {"report": {"name": "/new", "channel_version": 2}, "files": NEW_FILES}),
    ("installation", "fetch", 30, {"report": {"name": "/new"}}),
    ("installation", "fetch", 30, {"report": {"name": "/new"}, "files": OLD_FILES | NEW_FILES}),
    ("installation", "commit", 30, {}),
    ("installation", "fetch", 30, {"report": {"name": "/new"}, "files": NEW_FILES | {"game": "damaged"},
                                   "changed_paths": ["../game.rankcast/root/game"]}),
    ("whole_version", "recover", 30, {"files": OLD_FILES | {"game": "new"}}),
    ("whole_version", "fetch", 30, {"command": ["--stage"], "files": NEW_FILES}),
    ("", "fetch", 30,
     {"command": ["--stage"], "files": PROBED_FILES, "exit_code": -9, "interruption": "SIGKILL"}),
    ("whole_version", "fetch", 30, {"command": ["--stage"], "files": PROBED_FILES}),
    ("user_files", "recover", 30, {"lost_paths": ["save"]}),
    ("verification", "verify", 30, {"report": {"name": "/new"}}),
    ("embargo", "fetch", 15, {"command": ["--preload"], "readable_names": ["/new"]}),
    ("embargo", "list", 15, {"report": {"publications": [{"name": "/new"}]}}),
    ("channel", "info", 15, {"report": {"name": "/new", "channel_version": 2}}),
    ("channel", "fetch", 30,
     {"report": {"name": "/old", "channel_version": 1, "confirmed_by_origins": True}}),
    ("explicit_error", "fetch", 30, {"exit_code": 4}),
    ("explicit_error", "fetch", 30, {"exit_code": 6}),
    ("explicit_error", "recover", 30, {"exit_code": 7}),
    ("progress", "fetch", 12, {"name": "/new", "exit_code": 3, "timeout_s": 5, "end_s": 17}),
    ("progress", "fetch", 30, {"exit_code": 3, "end_s": 90})])
def test_release_checker_judges_a_command(expected_promise, kind, start_s, changes):
    records = [make_publish(name="/old", files=OLD_FILES),
               make_publish(name="/new", files=NEW_FILES, command=["--embargo"]),
               Operation("release", "/new", ORIGINS, start_s=3, end_s=4, release_s=20),
               make_console_command("fetch", 10, report={"name": "/old", "channel_version": 1}),
               make_console_command(kind, start_s, **changes)]
    records += [Operation("channel set", "/live", ORIGINS, command=[name], start_s=time_s, end_s=time_s + 1,
                          report={"name": name, "channel_version": version})
                for version, name, time_s in [(1, "/old", 5), (2, "/new", 12)]]
    violations = ReleaseChecker(make_history(records), 3).find_violations()
    assert {violation.promise for violation in violations} == set(expected_promise.split())


def is_valid_order(events):
    state = None
    for event in events:
        if not event.accepts_state(state):
            if math.isfinite(event.end_s):
                return False
        elif event.is_change():
            state = event.sha256
    return all(first.start_s <= second.end_s for first, second in itertools.combinations(events, 2))


def test_linearizability_search_agrees_with_exhaustive_search():
    generator = random.Random(1)
    results = []
    for _ in range(1000):
        events = []
        for index in range(6):
            kind = generator.choice(["publish", "publish", "unpublish", "conflict", "read"])
            sha256s = {"unpublish": [None], "read": [None, "a", "b"]}.get(kind, ["a", "b", "c"])
            start_s = generator.uniform(0, 4)
            event = Event(start_s, start_s + generator.random(), index, kind, generator.choice(sha256s))
            is_optional = event.is_change() and generator.random() < 0.5
            events.append(event._replace(end_s=math.inf) if is_optional else event)
        results.append(any(map(is_valid_order, itertools.permutations(events))))
        assert (find_unordered_event(events) is None) == results[-1], events
    assert 100 < sum(results) < 900


@pytest.mark.parametrize("profile", ["transfers", "names", "releases", "crowd"])
def test_promises_hold_under_random_faults(profile, tmp_path):
    # This stall limit detects only hangs, so that the result does not depend on the machine's speed.
    command = [sys.executable, "-m", "tests.promises", "--program", RANKCAST, "--profile", profile,
               "--seed", "1", "--duration", "10", "--stall-limit", "25"]
    if profile == "names" and subprocess.run(["unshare", "--mount", "true"]).returncode == 0:
        command = ["unshare", "--mount", *command, "--full-disks"]
    subprocess.run(command, cwd=SOURCE_DIRECTORY, check=True, env={**os.environ, "TMPDIR": str(tmp_path)})
