"""Derives from the recorded faults when a client had a path to an intact copy."""
from collections.abc import Iterator

from .history import Fault, History, Operation

# These add invalid datagrams or change a source port. The link still counts as live.
NON_BLOCKING_FAULTS = {"mutate", "rebind"}
DATA_LOSS_FAULTS = {"wipe", "rollback", "bit_rot"}


def find_faults(history: History, start_s: float, end_s: float) -> list[Fault]:
    return [fault for fault in history.faults if fault.start_s <= end_s and fault.end_s >= start_s]


def find_damaged_nodes(history: History, start_s: float, end_s: float) -> set[str]:
    return {fault.target for fault in find_faults(history, start_s, end_s) if fault.kind in DATA_LOSS_FAULTS}


def find_holders(history: History, publish: Operation, fetch: Operation) -> set[str]:
    """Returns the origins that must hold the content of the successful `publish` during `fetch`."""
    recovered_origins = {snapshot.origin for snapshot in history.store_snapshots
                         if publish.end_s < snapshot.time_s < fetch.start_s}
    damaged_nodes = find_damaged_nodes(history, publish.start_s, fetch.end_s)
    return (set(publish.confirmed_by) - damaged_nodes) | recovered_origins


def extend_path(history: History, path: list[str], holders: set[str]) -> Iterator[list[str]]:
    """Yields each loop-free extension of `path`, a list of links and nodes, through routers to a holder."""
    node = path[-1]
    if node.startswith("origin"):
        if node in holders:
            yield path
        return
    for link in history.links:
        ends = link.split("-")
        if node in ends and ends[0] != "client":
            neighbor = ends[1 - ends.index(node)]
            if neighbor not in path:
                yield from extend_path(history, [*path, link, neighbor], holders)


def measure_longest_gap(history: History, operation: Operation, components: list[str]) -> float:
    """Returns the longest time of `operation` without progress and without a fault of `components`."""
    faults = [fault for fault in find_faults(history, operation.start_s, operation.end_s)
              if fault.target in components and fault.kind not in NON_BLOCKING_FAULTS]
    if any(fault.kind == "forge" for fault in faults):
        return 0  # A quarantine may outlast the fault.
    intervals = [(fault.start_s, fault.end_s) for fault in faults]
    intervals += [(time_s, time_s) for time_s in [*operation.progress_times_s, operation.end_s]]
    longest_gap_s = 0.0
    gap_start_s = max(operation.start_s, operation.resume_s)
    for start_s, end_s in sorted(intervals):
        longest_gap_s = max(longest_gap_s, start_s - gap_start_s)
        gap_start_s = max(gap_start_s, end_s)
    return longest_gap_s


def measure_stall(history: History, fetch: Operation, holders: set[str]) -> float:
    """Returns the longest time of `fetch` without progress while one path to `holders` stayed live."""
    return max((measure_longest_gap(history, fetch, path) for edge in fetch.targets
                for path in extend_path(history, [f"client-{edge}", edge], holders)), default=0)
