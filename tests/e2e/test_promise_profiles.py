"""Recorded histories, with and without a planted violation, of the promise checks that CI does not run."""
import dataclasses
import math

import pytest
from test_promises import FAILURE, ORIGINS, make_fetch, make_history, make_publish, make_query, make_unpublish

from tests.promises.access_checker import AccessChecker
from tests.promises.component_checker import ComponentChecker
from tests.promises.crowd_checker import measure_full_port_fraction
from tests.promises.history import Fault, Operation
from tests.promises.restore_checker import RestoreChecker
from tests.promises.trees import get_secret

PAID_NAME = "/paid/title/name"
REFUSAL = {**FAILURE, "exit_code": 8}
MIRROR_ONLY = {"has_mirror": True, "targets": []}
EXPORT = Operation("mirror", "/", ORIGINS, start_s=8, end_s=9)


def find_violated_promises(checker_type, records):
    return {violation.promise for violation in checker_type(make_history(records), 3).find_violations()}


def make_paid_fetch(token, **changes):
    return make_fetch(name=PAID_NAME, token=token, **changes)


@pytest.mark.parametrize("expected_promises, records", [
    ("", [make_paid_fetch("valid")]),
    ("", [make_paid_fetch("missing", **REFUSAL)]),
    ("", [make_paid_fetch("expired", **MIRROR_ONLY, other_files=[".rankcast-channels"])]),
    ("", [make_query("list", name="/paid/title", token="missing")]),
    ("entitlement", [make_paid_fetch("missing")]),
    ("entitlement", [make_paid_fetch("expired")]),
    ("entitlement", [make_paid_fetch("other_console", **MIRROR_ONLY)]),
    ("entitlement", [make_query("info", name=PAID_NAME, token="other_prefix")]),
    ("entitlement", [make_query("list", name="/paid/title", token="missing",
                                report={"publications": [{"name": PAID_NAME}]})]),
    ("explicit_error", [make_paid_fetch("valid", **REFUSAL)]),
    ("explicit_error", [make_fetch(name="/paid/title/absent", token="missing", **FAILURE, exit_code=4)]),
    ("linearizability", [make_query("list", name="/paid/title", token="valid")]),
    ("explicit_error", [make_unpublish(), dataclasses.replace(EXPORT, **FAILURE, exit_code=4)]),
    ("", [make_unpublish(end_s=8.5), dataclasses.replace(EXPORT, **FAILURE, exit_code=4)]),
    ("mirror_secrecy", [dataclasses.replace(EXPORT, readable_names=[PAID_NAME])]),
    ("mirror_progress", [EXPORT, make_paid_fetch("valid", **MIRROR_ONLY, **FAILURE, exit_code=3, end_s=70)]),
    ("", [EXPORT, make_paid_fetch("valid", **MIRROR_ONLY, **FAILURE, exit_code=3, end_s=70),
          Fault("refuse", "mirror", 9)]),
    ("mirror_withdrawal", [make_unpublish(name=PAID_NAME), EXPORT, make_paid_fetch("valid", **MIRROR_ONLY)]),
    ("", [make_unpublish(name=PAID_NAME), make_paid_fetch("valid", **MIRROR_ONLY)])])
def test_access_checker_judges_tokens_and_mirrors(expected_promises, records):
    violated_promises = find_violated_promises(AccessChecker, [make_publish(name=PAID_NAME), *records])
    assert violated_promises == set(expected_promises.split())


def describe_version(name, *paths):
    return dict.fromkeys([f"secrets/{get_secret(name)}", *paths], name)


OLD_GAME = describe_version("/game/0", "shared", "dropped")
EXPANSION = describe_version("/expansion/1", "shared")
NEW_GAME = describe_version("/game/2", "shared")
KILLED = {"exit_code": -9, "interruption": "SIGKILL"}


@pytest.mark.parametrize("expected_promises, kind, name, files, changes", [
    ("", "fetch", "/game/2", NEW_GAME | EXPANSION, {}),
    ("", "fetch", "/game/2", OLD_GAME | EXPANSION, KILLED),
    ("", "uninstall", "/expansion/1", OLD_GAME, {}),
    ("components", "fetch", "/game/2", NEW_GAME, {}),
    ("components", "fetch", "/game/2", OLD_GAME | EXPANSION, {}),
    ("components", "uninstall", "/expansion/1", {}, KILLED),
    ("overrides", "fetch", "/game/2", EXPANSION | NEW_GAME, {}),
    ("overrides", "fetch", "/game/2", NEW_GAME | EXPANSION | {"dropped": "/game/0"}, {}),
    ("overrides", "uninstall", "/expansion/1", OLD_GAME | {"shared": "/expansion/1"}, {}),
    ("user_files", "uninstall", "/expansion/1", OLD_GAME, {"lost_paths": ["save"]}),
    ("explicit_error", "uninstall", "/expansion/1", OLD_GAME | EXPANSION,
     {"exit_code": 4, "message": "error: reason"})])
def test_component_checker_judges_a_command(expected_promises, kind, name, files, changes):
    records = [make_publish(name=version["shared"], files=version)
               for version in (OLD_GAME, EXPANSION, NEW_GAME)]
    records += [make_fetch(name="/game/0", output="game", files=OLD_GAME),
                make_fetch(name="/expansion/1", output="game", files=OLD_GAME | EXPANSION, start_s=12),
                Operation(kind, name, [], output="game", files=files, start_s=14, end_s=15, **changes)]
    assert find_violated_promises(ComponentChecker, records) == set(expected_promises.split())


RECOVERY = Operation("recover-history", "", ORIGINS, start_s=8.5, end_s=9)
NOT_FOUND = {**FAILURE, "exit_code": 4}


@pytest.mark.parametrize("expected_promises, records", [
    ("", [make_publish(), RECOVERY, make_fetch()]),
    ("", [make_publish(phase="lost"), RECOVERY, make_fetch(**NOT_FOUND)]),
    ("explicit_recovery", [make_publish()]),
    ("explicit_recovery", [make_publish(phase="restored"), RECOVERY]),
    ("not_found linearizability", [make_publish(), RECOVERY, make_fetch(**NOT_FOUND)]),
    ("linearizability", [make_publish(), make_unpublish(phase="lost"), RECOVERY,
                         make_fetch(phase="recovered")]),
    ("linearizability", [make_publish(phase="lost"), RECOVERY, make_fetch(phase="recovered")])])
def test_restore_checker_judges_a_recovery(expected_promises, records):
    violated_promises = find_violated_promises(RestoreChecker, [*records, Fault("restore", "network", 8, 9)])
    assert violated_promises == set(expected_promises.split())


def test_full_port_fraction_counts_arrivals_behind_active_consoles():
    history = make_history([make_fetch(start_s=start_s, end_s=5) for start_s in (1, 2, 3, 4)])
    history.port_bits_per_s, history.link_bits_per_s = 3, 2
    assert math.isclose(measure_full_port_fraction(history), 0.5)
