"""The merge and the check of the records of separate machines, on synthetic records."""
import dataclasses

import pytest
from test_promises import FAILURE, ORIGINS, make_fetch, make_publish, make_query, make_unpublish

from tests.promises.history import StoreSnapshot
from tests.promises.machines.checker import check_machine_history
from tests.promises.machines.deployment import Settings
from tests.promises.machines.merge import merge_records
from tests.promises.machines.probes import Contact, NodeState
from tests.promises.machines.records import Record, Recorder, read_records

NODES = ["publisher", *ORIGINS, "parent0", "edge0", "client0"]
SETTINGS = Settings(dict.fromkeys(NODES, "host"), 0, 100, 1, "names")
CLIENT_CLOCK_OFFSET_S = 1000
ROUND_TRIP_S = 0.25
OUTAGE = range(20, 30)


def get_clock_offset(node):
    return CLIENT_CLOCK_OFFSET_S if node == "client0" else 0


def make_record(node, rows, fault_kind, faulty_node):
    """`faulty_node` is silent during OUTAGE. A reboot then gives it a new run, and a wipe a new disk too."""
    def get_state(other, time_s):
        kind = fault_kind if other == faulty_node and time_s >= OUTAGE.stop else ""
        return NodeState(other, f"{other} {kind in ('reboot', 'wipe')}", str(kind == "wipe"), True)

    def shift_times(row):
        return {key: value + get_clock_offset(node) if key in ("start_s", "end_s") else value
                for key, value in dataclasses.asdict(row).items()}

    contacts = []
    for peer in set(NODES) - {node}:
        offset_s = get_clock_offset(peer) - get_clock_offset(node)
        contacts += [("contact", Contact(get_state(node, time_s), get_state(peer, time_s), time_s, time_s + 1,
                                         offset_s - ROUND_TRIP_S / 2, offset_s + ROUND_TRIP_S / 2))
                     for time_s in range(1, 60) if faulty_node not in (node, peer) or time_s not in OUTAGE]
    return Record(node, [("settings", dataclasses.asdict(SETTINGS)), ("finished", {}),
                         *((kind, shift_times(row)) for kind, row in [*contacts, *rows])])


def make_records(reads=(), changes=(), boot_sha256s=("correct",), fault_kind="", faulty_node=""):
    """/name is published at 2 s, and fetched at 10 s. origin0 records its store at 29 s."""
    rows = {node: [("store_snapshot", StoreSnapshot(node, 55, ["correct"]))] for node in ORIGINS}
    rows["origin0"].append(("boot_snapshot", StoreSnapshot("origin0", 29, list(boot_sha256s))))
    rows["publisher"] = [("operation", change) for change in [make_publish(), *changes]]
    rows["client0"] = [("operation", dataclasses.replace(read, client="client0"))
                       for read in [make_fetch(output="first"), *reads]]
    return [make_record(node, rows.get(node, []), fault_kind, faulty_node) for node in NODES]


TIMEOUT = make_fetch(**FAILURE, exit_code=3, start_s=21, end_s=29, timeout_s=8)
UNPUBLISH = make_unpublish(start_s=39, end_s=40)


@pytest.mark.parametrize("expected_promises, options", [
    ("", {}),
    ("progress", {"reads": [TIMEOUT]}),
    ("", {"reads": [TIMEOUT], "fault_kind": "partition", "faulty_node": "parent0"}),
    ("", {"reads": [TIMEOUT], "fault_kind": "partition", "faulty_node": "client0"}),
    ("progress", {"reads": [TIMEOUT], "fault_kind": "reboot", "faulty_node": "origin0"}),
    ("durable_copies", {"boot_sha256s": [], "fault_kind": "reboot", "faulty_node": "origin0"}),
    ("", {"boot_sha256s": [], "fault_kind": "wipe", "faulty_node": "origin0"}),
    ("", {"boot_sha256s": [], "changes": [make_unpublish(start_s=12, end_s=13)]}),
    ("durable_outputs", {"reads": [make_fetch(output="first", start_s=40, end_s=41)]}),
    # Only the second read certainly starts after the unpublish.
    ("", {"changes": [UNPUBLISH], "reads": [make_query("info", start_s=40.1, end_s=41)]}),
    ("linearizability", {"changes": [UNPUBLISH], "reads": [make_query("info", start_s=40.2, end_s=41)]})])
def test_check_judges_merged_records(expected_promises, options):
    _, violations = check_machine_history(merge_records(make_records(**options)), 3)
    assert {violation.promise for violation in violations} == set(expected_promises.split())


def test_origin_without_final_snapshot_violates_replication():
    records = make_records()
    records[1].rows = [(kind, row) for kind, row in records[1].rows if kind != "store_snapshot"]
    _, violations = check_machine_history(merge_records(records), 3)
    assert [violation.promise for violation in violations] == ["replication"]


@pytest.mark.parametrize("kind, expected_message", [
    ("finished", "missing or unfinished"), ("contact", "no round trip"), ("operation", "no fetch")])
def test_merge_refuses_an_incomplete_record(kind, expected_message):
    records = make_records()
    records[-1].rows = [row for row in records[-1].rows if row[0] != kind]
    with pytest.raises(ValueError, match=expected_message):
        merge_records(records)


def test_reader_ignores_an_unterminated_line(tmp_path):
    Recorder(tmp_path, "client0", SETTINGS).write_row("finished", {})
    with next(tmp_path.iterdir()).open("a") as file:
        file.write('["contact",')
    [record] = read_records(tmp_path)
    assert (record.node, [kind for kind, _ in record.rows]) == ("client0", ["settings", "finished"])
