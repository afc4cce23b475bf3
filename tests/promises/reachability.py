"""Derives from the recorded faults when a client had a path to an intact copy, or to a quorum of origins."""
from collections.abc import Iterator

from .history import Fault, History, Operation

# With these, a link or a node still counts as live. An origin that catches up serves, but does not vote.
NON_BLOCKING_FAULTS = {"mutate", "rebind", "catch_up", "distrust"}
DATA_LOSS_FAULTS = {"wipe", "rollback", "incremental_restore", "bit_rot", "record_rot"}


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
        if node in ends and not link.startswith("client"):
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
                for path in extend_path(history, [f"{fetch.client}-{edge}", edge], holders)), default=0)


def list_origins(history: History) -> set[str]:
    return {node for link in history.links for node in link.split("-") if node.startswith("origin")}


def count_majority(history: History) -> int:
    return len(list_origins(history)) // 2 + 1


def find_live_links(history: History, start_s: float, end_s: float) -> list[set[str]]:
    """Returns the ends of each link that had no fault in the interval, and whose ends had none."""
    blocked = {fault.target for fault in find_faults(history, start_s, end_s)
               if fault.kind not in NON_BLOCKING_FAULTS}
    return [set(link.split("-")) for link in history.links
            if not blocked & {"network", link, *link.split("-")}]


def find_reachable_origins(live_links: list[set[str]], start_nodes: set[str]) -> set[str]:
    """Returns the origins among `start_nodes`, and those that they reach directly or through routers."""
    reached, pending = set(start_nodes), list(start_nodes)
    while pending:
        node = pending.pop()
        neighbors = {end for ends in live_links if node in ends for end in ends} - reached
        reached |= neighbors
        pending += [neighbor for neighbor in neighbors if neighbor.startswith(("parent", "edge"))]
    return {node for node in reached if node.startswith("origin")}


def find_incomplete_origins(history: History, time_s: float) -> set[str]:
    """Returns the origins that lost data or rebooted before `time_s`, and have not caught up since."""
    return {loss.target for loss in find_faults(history, 0, time_s)
            if loss.kind in DATA_LOSS_FAULTS | {"reboot"}
            and not any(fault.kind == "catch_up" and fault.target == loss.target
                        and loss.end_s <= fault.start_s and fault.end_s < time_s for fault in history.faults)}


def can_commit(history: History, change: Operation) -> bool:
    """Whether a majority could vote throughout the publish or unpublish `change`."""
    live_links = find_live_links(history, change.start_s, change.end_s)
    live_targets = {origin for origin in change.targets if {"publisher", origin} in live_links}
    if change.resume_s or (change.kind == "publish" and len(live_targets) < 2):
        return False
    origins = find_reachable_origins(live_links, live_targets)
    voters = origins - find_incomplete_origins(history, change.start_s)
    return origins == list_origins(history) or len(voters) >= count_majority(history)


def count_confirming_origins(history: History, read: Operation, settle_time_s: float) -> int:
    """Returns the most voting origins that one path of `read` reached since `settle_time_s` before it."""
    start_s = read.start_s - settle_time_s
    live_links = find_live_links(history, start_s, read.end_s)
    catching_up = {fault.target for fault in find_faults(history, start_s, read.end_s)
                   if fault.kind == "catch_up"}
    non_voters = catching_up | find_incomplete_origins(history, start_s)
    return max((len(find_reachable_origins(live_links, {edge}) - non_voters)
                for edge in read.targets if {read.client, edge} in live_links), default=0)


def can_confirm(history: History, read: Operation, settle_time_s: float) -> bool:
    """A read quorum is enough where catching up is recorded. Otherwise only a majority is sure to vote."""
    quorum = count_majority(history)
    if read.phase == "faults" and any(fault.kind == "catch_up" for fault in history.faults):
        quorum = len(list_origins(history)) - quorum + 1
    return count_confirming_origins(history, read, settle_time_s) >= quorum
