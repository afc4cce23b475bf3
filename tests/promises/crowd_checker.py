"""The promises of ordered service. A console may wait, but only for others, and not beyond its fair time."""
import dataclasses
import itertools
from collections.abc import Iterator

from .checker import Check, Checker
from .history import EXIT_UNAVAILABLE, History, Operation
from .reachability import NON_BLOCKING_FAULTS, extend_path, find_faults, find_holders

# P4 allows twice the loss-free time under equal sharing.
MAX_FAIR_STRETCH = 2


def measure_full_port_fraction(history: History) -> float:
    """Returns the fraction of the arrivals at which the consoles of that router already asked for more than
    its port. A console's link counts in equal parts at its routers, and not until it resumes from a pause."""
    fetches = [fetch for fetch in history.find_operations("fetch") if fetch.phase == "faults"]
    loads = [sum(history.link_bits_per_s / len(other.targets) for other in fetches if edge in other.targets
                 and max(other.start_s, other.resume_s) < fetch.start_s < other.end_s)
             for fetch in fetches for edge in fetch.targets]
    return sum(load > history.port_bits_per_s for load in loads) / max(1, len(loads))


class CrowdChecker(Checker):
    def measure_stall(self, fetch: Operation) -> float:
        """Time in which another console of the same routers makes progress is a wait, not a stall."""
        times_s = [time_s for other in self._history.find_operations("fetch")
                   if set(other.targets) & set(fetch.targets)
                   for time_s in other.progress_times_s if fetch.start_s < time_s < fetch.end_s]
        return super().measure_stall(dataclasses.replace(fetch, progress_times_s=times_s))

    def _list_checks(self, kind: str) -> list[Check]:
        crowd_checks: list[Check] = [self.check_wait, self.check_fair_time] if kind == "fetch" else []
        return [*super()._list_checks(kind), *crowd_checks]

    def _list_live_edges(self, fetch: Operation) -> set[str]:
        """Returns the routers of `fetch` with one path to a holder that had no fault during all of it."""
        faults = find_faults(self._history, fetch.start_s - self._stall_limit_s, fetch.end_s)
        blocked = {fault.target for fault in faults if fault.kind not in NON_BLOCKING_FAULTS}
        holders = {holder for publish in self._find_confirmed_publishes(fetch)
                   for holder in find_holders(self._history, publish, fetch)}
        return {edge for edge in fetch.targets
                for path in extend_path(self._history, [f"{fetch.client}-{edge}", edge], holders)
                if blocked.isdisjoint(path)}

    def _measure_equal_share(self, fetch: Operation, edge: str) -> float:
        """Returns the bytes that equal sharing of the port of `edge` gives `fetch`, after the stall limit."""
        others = [other for other in self._history.find_operations("fetch") if edge in other.targets]
        start_s = fetch.start_s + self._stall_limit_s
        times_s = {min(max(time_s, start_s), fetch.end_s)
                   for other in others for time_s in (other.start_s, other.end_s)}
        share_bits = 0.0
        for first_s, last_s in itertools.pairwise(sorted(times_s)):
            console_count = sum(other.start_s <= first_s < other.end_s for other in others)
            share_bits += (last_s - first_s) * min(self._history.port_bits_per_s / console_count,
                                                   self._history.link_bits_per_s)
        return share_bits / 8

    def check_wait(self, fetch: Operation) -> Iterator[str]:
        if (fetch.exit_code == EXIT_UNAVAILABLE and fetch.timeout_s > self._stall_limit_s
                and not fetch.resume_s and (edges := self._list_live_edges(fetch))):
            yield f"unavailable although a path through {sorted(edges)} stayed live"

    def check_fair_time(self, fetch: Operation) -> Iterator[str]:
        if fetch.exit_code != 0 or fetch.resume_s:
            return
        for edge in sorted(self._list_live_edges(fetch)):
            stretch = self._measure_equal_share(fetch, edge) / fetch.report["size_bytes"]
            if stretch > MAX_FAIR_STRETCH:
                yield f"an equal share of {edge} would have delivered the content {stretch:.1f} times"
