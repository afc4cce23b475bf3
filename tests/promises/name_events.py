"""Translates recorded commands into the events of the linearizability check."""
import math
from collections.abc import Iterator

from .history import EXIT_CONFLICT, EXIT_NOT_FOUND, History, Operation
from .linearizability import Event, find_unordered_event
from .reachability import can_confirm


def is_confirmed(query: Operation) -> bool:
    return "warning: " not in query.message


def translate_change(index: int, change: Operation) -> Iterator[Event]:
    """A failed command has no effect, unless it was killed or says that it may have one."""
    event = Event(change.start_s, change.end_s, index, change.kind, change.sha256)
    if change.exit_code == 0:
        yield event
    elif change.exit_code == EXIT_CONFLICT:
        yield event._replace(kind="conflict")
    elif change.exit_code == EXIT_NOT_FOUND:
        yield event._replace(kind="read")
    if change.exit_code < 0 or "may still take effect" in change.message:
        yield event._replace(end_s=math.inf)


def find_earliest_read_time(history: History, read: Operation, delay_limit_s: float) -> float:
    """Returns the earliest time whose state the successful `read` may return.

    A client that is cut off from the origins may get any earlier record. A fetch that is not must
    notice a withdrawal within `delay_limit_s`.
    """
    if read.kind != "fetch":
        return read.start_s if is_confirmed(read) else 0
    if read.phase in ("faults", "single_origin") and not can_confirm(history, read, delay_limit_s):
        return 0
    return read.start_s if read.resume_s else max(read.start_s, read.end_s - delay_limit_s)


def translate_read(history: History, index: int, name: str, delay_limit_s: float) -> Iterator[Event]:
    read = history.operations[index]
    if read.exit_code == EXIT_NOT_FOUND and not read.content_id:
        yield Event(read.start_s, read.end_s, index, "read")
    elif read.exit_code == 0:
        sha256 = read.report.get("sha256")
        if read.kind == "list":
            sha256 = next((row["sha256"] for row in read.report["publications"] if row["name"] == name), None)
        yield Event(find_earliest_read_time(history, read, delay_limit_s), read.end_s, index, "read", sha256)


def list_events(history: History, name: str, delay_limit_s: float) -> list[Event]:
    events: list[Event] = []
    for index, operation in enumerate(history.operations):
        if operation.kind in ("publish", "unpublish") and operation.name == name:
            events += translate_change(index, operation)
        elif operation.name == name or (operation.kind == "list" and name.startswith(operation.name)):
            events += translate_read(history, index, name, delay_limit_s)
    return events


def check_linearizability(history: History, delay_limit_s: float) -> Iterator[str]:
    for name in sorted({publish.name for publish in history.find_operations("publish")}):
        if event := find_unordered_event(list_events(history, name, delay_limit_s)):
            operation = history.operations[event.operation_index]
            yield (f"no order of the commands on {name} explains operation {event.operation_index} "
                   f"({operation.kind}, phase {operation.phase}, exit code {operation.exit_code}): {event}; "
                   f"stderr: {operation.message!r}")
