"""Merges the machines' records into one History on the publisher's clock, and derives its faults."""
import collections
import dataclasses
from collections.abc import Iterator
from dataclasses import dataclass, field

from ..crowd_workload import LINK_BITS_PER_S, PORT_BITS_PER_S
from ..history import DaemonExit, Fault, History, Operation, StoreSnapshot
from .deployment import Settings
from .probes import MAX_PROBE_GAP_S, Contact, NodeState
from .records import Record

CLOCK_WINDOW_S = 10


@dataclass
class MachineHistory(History):
    boot_snapshots: list[StoreSnapshot] = field(default_factory=list)  # Before each start of an origin.
    clock_error_s: float = 0  # The widest interval that bounds the offset of a clock.


def read_contacts(record: Record) -> list[Contact]:
    return [Contact(NodeState(**row["own"]), NodeState(**row["peer"]), row["start_s"], row["end_s"],
                    row["min_offset_s"], row["max_offset_s"])
            for row in record.find_rows("contact")]


def measure_clock_offset(record: Record) -> tuple[float, float]:
    """Returns bounds of the publisher's clock minus that of `record`, which include its drift."""
    if record.node == "publisher":
        return 0, 0
    windows = collections.defaultdict(list)
    for contact in read_contacts(record):
        if contact.peer.node == "publisher":
            windows[contact.start_s // CLOCK_WINDOW_S].append(contact)
    if not windows:
        raise ValueError(f"a record of {record.node} has no round trip to the publisher")
    fastest = [min(contacts, key=lambda contact: contact.max_offset_s - contact.min_offset_s)
               for contacts in windows.values()]
    return min(contact.min_offset_s for contact in fastest), max(contact.max_offset_s for contact in fastest)


def shift_operation(operation: Operation, min_offset_s: float, max_offset_s: float) -> Operation:
    """The result contains the real interval, so an error of a clock cannot order two operations."""
    return dataclasses.replace(
        operation, start_s=operation.start_s + min_offset_s, end_s=operation.end_s + max_offset_s,
        resume_s=operation.resume_s and operation.resume_s + max_offset_s,
        progress_times_s=[time_s + max_offset_s for time_s in operation.progress_times_s])


def find_link_faults(link: tuple[str, str], contacts: list[Contact]) -> Iterator[Fault]:
    """A link is live only between two close round trips, from either end, of the same two processes."""
    end_s, run_ids = 0.0, set[str]()
    for contact in contacts:
        if {contact.own.node, contact.peer.node} == set(link):
            contact_run_ids = {contact.own.run_id, contact.peer.run_id}
            if contact.start_s - end_s > MAX_PROBE_GAP_S or contact_run_ids != run_ids:
                yield Fault("partition", "-".join(link), min(end_s, contact.start_s), contact.start_s)
            end_s, run_ids = max(end_s, contact.end_s), contact_run_ids
    yield Fault("partition", "-".join(link), end_s)


def find_origin_faults(origin: str, contacts: list[Contact]) -> Iterator[Fault]:
    """Yields the outage before each run of `origin`, and the time in which that run caught up."""
    runs = collections.defaultdict(list)
    for contact in contacts:
        for state in (contact.own, contact.peer):
            if state.node == origin:
                runs[state.run_id, state.disk_id].append((contact, state.has_caught_up))
    end_s, previous_disk_id = 0.0, None
    for (_, disk_id), observations in runs.items():
        start_s = observations[0][0].start_s
        yield Fault("reboot" if previous_disk_id in (None, disk_id) else "wipe", origin, end_s, start_s)
        end_s, previous_disk_id = max(contact.end_s for contact, _ in observations), disk_id
        # A run that has not caught up leaves the origin incomplete.
        if times_s := [contact.start_s for contact, has_caught_up in observations if has_caught_up]:
            yield Fault("catch_up", origin, start_s, times_s[0])


def read_settings(records: list[Record]) -> Settings:
    rows = [row for record in records for row in record.find_rows("settings")]
    if not rows or any(row != rows[0] for row in rows):
        raise ValueError("expected the records of exactly one run")
    settings = Settings(**rows[0])
    if nodes := settings.hosts.keys() - {record.node for record in records if record.find_rows("finished")}:
        raise ValueError(f"the records of {sorted(nodes)} are missing or unfinished")
    if sum(len(record.find_rows("settings")) for record in records if record.node == "publisher") > 1:
        raise ValueError("the publisher was restarted")
    return settings


def merge_records(records: list[Record]) -> MachineHistory:
    """Raises ValueError unless `records` are one complete run. Those of replaced machines may be missing."""
    settings = read_settings(records)
    history = MachineHistory(settings.seed, ["-".join(link) for link in settings.list_links()],
                             profile=settings.profile)
    if settings.profile == "crowd":
        history.port_bits_per_s, history.link_bits_per_s = PORT_BITS_PER_S, LINK_BITS_PER_S
    contacts: list[Contact] = []
    for record in records:
        min_offset_s, max_offset_s = measure_clock_offset(record)
        history.clock_error_s = max(history.clock_error_s, max_offset_s - min_offset_s)
        history.operations += [shift_operation(Operation(**row), min_offset_s, max_offset_s)
                               for row in record.find_rows("operation")]
        contacts += [dataclasses.replace(contact, start_s=contact.start_s + max_offset_s,
                                         end_s=contact.end_s + max_offset_s)
                     for contact in read_contacts(record)]
        history.daemon_exits += [DaemonExit(**row) for row in record.find_rows("daemon_exit")]
        for kind, snapshots in [("store_snapshot", history.store_snapshots),
                                ("boot_snapshot", history.boot_snapshots)]:
            snapshots += [StoreSnapshot(**row | {"time_s": row["time_s"] + min_offset_s})
                          for row in record.find_rows(kind)]
    history.operations.sort(key=lambda operation: operation.end_s)
    contacts.sort(key=lambda contact: contact.start_s)
    for link in settings.list_links():
        history.faults += find_link_faults(link, contacts)
    for origin in settings.list_nodes("origin"):
        history.faults += find_origin_faults(origin, contacts)
        if not any(snapshot.origin == origin for snapshot in history.store_snapshots):
            history.lagging_origins.append(origin)
    if not any(operation.kind == "fetch" and operation.exit_code == 0 for operation in history.operations):
        raise ValueError("no fetch has succeeded")
    return history
