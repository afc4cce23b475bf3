"""Searches for a sequential order of one name's events that agrees with their times.

The state of a name is the SHA-256 of its content, or None while it is not published.
"""
import math
from collections.abc import Iterator
from typing import NamedTuple


class Event(NamedTuple):
    """Takes effect at one instant from `start_s` to `end_s`. With an infinite `end_s`, it is optional."""

    start_s: float
    end_s: float
    operation_index: int
    kind: str  # "publish", "unpublish", "conflict" or "read".
    sha256: str | None = None

    def accepts_state(self, state: str | None) -> bool:
        is_available = state in (None, self.sha256)
        return {"publish": is_available, "conflict": not is_available, "unpublish": True,
                "read": state == self.sha256}[self.kind]

    def is_change(self) -> bool:
        return self.kind in ("publish", "unpublish")


class SearchNode(NamedTuple):
    state: str | None
    required: frozenset[Event]
    optional: frozenset[Event]


def list_optional_prefixes(node: SearchNode, horizon_s: float) -> list[list[Event]]:
    """Returns the shortest sequences of optional events that lead to each other state.

    Contents that no remaining required event names are interchangeable, so one stands for all.
    """
    started = sorted(event for event in node.optional if event.start_s <= horizon_s)
    named_sha256s = {event.sha256 for event in node.required}
    publishes = {event.sha256 if event.sha256 in named_sha256s else None: event
                 for event in started if event.kind == "publish"}.values()
    if node.state is None:
        return [[publish] for publish in publishes]
    unpublish = next((event for event in started if event.kind == "unpublish"), None)
    return [[unpublish], *([unpublish, publish] for publish in publishes)] if unpublish else []


def expand_node(node: SearchNode) -> Iterator[SearchNode]:
    """Yields the nodes after one more required event, preceded by the optional events that it needs."""
    horizon_s = min(event.end_s for event in node.required)
    candidates = [event for event in node.required if event.start_s <= horizon_s]
    matches = {event for event in candidates if not event.is_change() and event.accepts_state(node.state)}
    if matches:
        yield node._replace(required=node.required - matches)
        return
    prefixes = list_optional_prefixes(node, horizon_s)
    for event in candidates:
        if event.accepts_state(node.state):
            yield SearchNode(event.sha256, node.required - {event}, node.optional)
            continue
        for prefix in prefixes:
            if event.accepts_state(prefix[-1].sha256):
                yield SearchNode((event if event.is_change() else prefix[-1]).sha256,
                                 node.required - {event}, node.optional.difference(prefix))


def find_unordered_event(events: list[Event]) -> Event | None:
    """Returns None if `events` are linearizable, otherwise the event at which the longest order ends."""
    optional = frozenset(event for event in events if math.isinf(event.end_s))
    pending = [SearchNode(None, frozenset(events) - optional, optional)]
    visited = set(pending)
    while pending:
        node = pending.pop()
        if not node.required:
            return None
        successors = set(expand_node(node)) - visited
        visited |= successors
        pending += sorted(successors, key=lambda successor: len(successor.optional))
    return max((min(node.required, key=lambda event: event.end_s) for node in visited),
               key=lambda event: event.end_s)
