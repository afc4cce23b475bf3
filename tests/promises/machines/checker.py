"""The promises that only a real power loss tests. Each check yields a description of each violation."""
from collections.abc import Iterator

from ..checker import Checker, Violation
from ..component_checker import ComponentChecker
from ..crowd_checker import CrowdChecker
from ..history import Operation
from ..reachability import find_damaged_nodes
from .merge import MachineHistory


def check_durable_copies(history: MachineHistory) -> Iterator[str]:
    """An origin that has confirmed a publish has its bytes at every later start on the same disk."""
    for publish in history.find_operations("publish"):
        for snapshot in history.boot_snapshots:
            if (snapshot.origin in publish.confirmed_by and publish.end_s < snapshot.time_s
                    and publish.sha256 not in snapshot.sha256s
                    and snapshot.origin not in find_damaged_nodes(history, publish.start_s, snapshot.time_s)
                    and not any(unpublish.start_s < snapshot.time_s and can_follow(unpublish, publish)
                                for unpublish in history.find_operations("unpublish", publish.name))):
                yield f"{snapshot.origin} lacks its copy of {publish.name} at {snapshot.time_s:.1f} s"


def can_follow(unpublish: Operation, publish: Operation) -> bool:
    """A failed unpublish can take effect after its end."""
    return unpublish.end_s > publish.start_s or unpublish.exit_code != 0


def check_durable_outputs(history: MachineHistory) -> Iterator[str]:
    """Each fetch finds the output that a successful predecessor has left."""
    previous_fetches: dict[tuple[str, str], Operation] = {}
    for fetch in history.find_operations("fetch"):
        previous = previous_fetches.get((fetch.client, fetch.output))
        if previous and previous.exit_code == 0 and fetch.previous_sha256 != previous.sha256:
            yield (f"{fetch.output} on {fetch.client} has the SHA-256 {fetch.previous_sha256} at "
                   f"{fetch.start_s:.1f} s, after a fetch of {previous.sha256}")
        previous_fetches[fetch.client, fetch.output] = fetch


def check_machine_history(history: MachineHistory, stall_limit_s: float) -> tuple[Checker, list[Violation]]:
    checker_type = {"crowd": CrowdChecker, "components": ComponentChecker}.get(history.profile, Checker)
    checker = checker_type(history, stall_limit_s)
    return checker, [*checker.find_violations(),
                     *(Violation("durable_copies", text) for text in check_durable_copies(history)),
                     *(Violation("durable_outputs", text) for text in check_durable_outputs(history))]
