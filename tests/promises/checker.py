"""Checks a History against the promises. Each check yields a description of each violation."""
import signal
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .history import EXIT_CONFLICT, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_UNTRUSTED, History, Operation
from .name_events import check_linearizability, is_confirmed
from .reachability import (can_commit, count_confirming_origins, count_majority, find_damaged_nodes,
                           find_faults, find_holders, measure_stall)

Check = Callable[[Operation], Iterator[str]]


@dataclass
class Violation:
    promise: str
    description: str


def can_take_effect(publish: Operation) -> bool:
    return publish.is_key_trusted and len(set(publish.targets)) >= 2


class Checker:
    """`stall_limit_s` is the longest accepted time without progress while a path is live."""

    def __init__(self, history: History, stall_limit_s: float) -> None:
        self._history = history
        self._stall_limit_s = stall_limit_s

    def find_violations(self) -> list[Violation]:
        violations = [
            Violation(check.__name__.removeprefix("check_"),
                      f"operation {index} ({operation.kind} {operation.name}, phase {operation.phase}, exit "
                      f"code {operation.exit_code}): {description}; stderr: {operation.message!r}")
            for index, operation in enumerate(self._history.operations)
            for check in [self.check_explicit_error, *self._list_checks(operation.kind)]
            for description in check(operation)]
        violations += [Violation("replication", text) for text in self.check_replication()]
        violations += self._check_name_history()
        violations += [Violation("erasure", f"{path} keeps withdrawn content")
                       for path in self._history.unerased_paths]
        return violations + [Violation("daemon_exit", text) for text in self.check_daemon_exits()]

    def measure_stall(self, fetch: Operation) -> float:
        """Returns 0 unless the name is published. Under a conflict, any of its contents may be selected."""
        confirmed = self._find_confirmed_publishes(fetch)
        if not confirmed or not fetch.is_key_trusted:
            return 0
        stalls_s = []
        candidates = self._find_possible_publishes(fetch) if fetch.phase == "faults" else confirmed
        for sha256 in {publish.sha256 for publish in candidates}:
            holders = {holder for publish in confirmed if publish.sha256 == sha256
                       for holder in find_holders(self._history, publish, fetch)}
            stalls_s.append(measure_stall(self._history, fetch, holders))
        return min(stalls_s, default=0)

    def _list_checks(self, kind: str) -> list[Check]:
        checks_by_kind: dict[str, list[Check]] = {
            "fetch": [self.check_integrity, self.check_atomic_output, self.check_not_found,
                      self.check_progress, self.check_time_limits, self.check_resume, self.check_unpublish],
            "publish": [self.check_two_copies, self.check_immutability, self.check_publish_progress,
                        self.check_contended_progress],
            "unpublish": [self.check_publish_progress, self.check_contended_progress],
            "purge": [],
            "info": [self.check_query_progress],
            "list": [self.check_query_progress],
        }
        return checks_by_kind[kind]

    def _check_name_history(self) -> list[Violation]:
        return [Violation("linearizability", text)
                for text in check_linearizability(self._history, self._stall_limit_s)]

    def _list_exit_codes(self, operation: Operation) -> set[int]:
        return {0, EXIT_UNAVAILABLE, EXIT_CONFLICT if operation.kind == "publish" else EXIT_NOT_FOUND}

    def _find_possible_publishes(self, operation: Operation) -> list[Operation]:
        return [publish for publish in self._history.find_operations("publish", operation.name)
                if publish.start_s < operation.end_s and can_take_effect(publish)]

    def _find_confirmed_publishes(self, operation: Operation) -> list[Operation]:
        """Returns the publishes that succeeded before `operation`, unless an unpublish has started."""
        if any(unpublish.start_s < operation.end_s
               for unpublish in self._history.find_operations("unpublish", operation.name)):
            return []
        return [publish for publish in self._history.find_operations("publish", operation.name)
                if publish.exit_code == 0 and publish.end_s < operation.start_s]

    def _is_republished(self, name: str) -> bool:
        """Whether a publish may follow an unpublish. The linearizability check covers such a name."""
        return any(unpublish.start_s < publish.end_s
                   for unpublish in self._history.find_operations("unpublish", name)
                   for publish in self._history.find_operations("publish", name))

    def _can_be_untrusted(self, operation: Operation) -> bool:
        """Whether the secondary key or a rotation of the network key explains exit code 5."""
        if operation.kind in ("fetch", "info", "list"):
            return any(unpublish.has_secondary_key and unpublish.start_s < operation.end_s
                       for unpublish in self._history.find_operations("unpublish", operation.name))
        # A daemon reloads its keys shortly after the signal.
        kinds = {fault.kind for fault in
                 find_faults(self._history, operation.start_s - self._stall_limit_s, operation.end_s)}
        return "rotate_key" in kinds or (operation.has_secondary_key and "distrust" in kinds)

    def check_explicit_error(self, operation: Operation) -> Iterator[str]:
        expected_codes = self._list_exit_codes(operation)
        if not operation.is_key_trusted:
            expected_codes = expected_codes - {0} | {EXIT_UNTRUSTED}
        if self._can_be_untrusted(operation):
            expected_codes.add(EXIT_UNTRUSTED)
        if operation.expected_exit_code is not None:
            expected_codes = {operation.expected_exit_code}
        if operation.interruption == "SIGKILL":
            expected_codes.add(-signal.SIGKILL)
        if operation.interruption == "SIGTERM":  # It can arrive before the handler is installed.
            expected_codes |= {1, -signal.SIGTERM}
        if operation.exit_code not in expected_codes:
            yield f"expected one of {sorted(expected_codes)} with interruption {operation.interruption!r}"
        if operation.exit_code > 0 and "error: " not in operation.message:
            yield "no error message"

    def check_integrity(self, operation: Operation) -> Iterator[str]:
        if operation.exit_code != 0:
            return
        if operation.sha256 not in {publish.sha256 for publish in self._find_possible_publishes(operation)}:
            yield f"no trusted publish to two stores has the output's SHA-256 {operation.sha256}"
        if operation.report["sha256"] != operation.sha256:
            yield f"reported SHA-256 {operation.report['sha256']}, but the output has {operation.sha256}"
        for publish in self._find_confirmed_publishes(operation):
            if publish.report["content_id"] == operation.content_id and publish.sha256 != operation.sha256:
                yield f"content ID {operation.content_id} has the SHA-256 {publish.sha256}"

    def check_atomic_output(self, operation: Operation) -> Iterator[str]:
        expected_sha256s = {operation.previous_sha256}
        if operation.exit_code in (0, -signal.SIGKILL):
            expected_sha256s |= {publish.sha256 for publish in self._find_possible_publishes(operation)}
        for sha256 in {*operation.observed_sha256s, operation.sha256} - expected_sha256s:
            yield f"the output path had the unexpected SHA-256 {sha256}"
        # A fetch with a mirror saves its record there, and so does any fetch of a name that has changed.
        change_count = sum(other.start_s < operation.end_s for kind in ("publish", "unpublish")
                           for other in self._history.find_operations(kind, operation.name))
        permitted_files = {".rankcast-channels"} if operation.has_mirror or change_count > 1 else set()
        if operation.exit_code == 0 and set(operation.other_files) - permitted_files:
            yield f"{operation.other_files} remain beside the output"

    def check_not_found(self, operation: Operation) -> Iterator[str]:
        if operation.exit_code == EXIT_NOT_FOUND and self._find_confirmed_publishes(operation):
            yield "a published name was reported as not found"

    def check_progress(self, operation: Operation) -> Iterator[str]:
        if (stall_s := self.measure_stall(operation)) > self._stall_limit_s:
            yield (f"no progress for {stall_s:.1f} s on a live path via {operation.targets}; the recorder's "
                   f"longest poll interval was {operation.longest_poll_interval_s:.2f} s")
        elif operation.phase != "faults" and operation.exit_code not in (0, operation.expected_exit_code):
            if self._find_confirmed_publishes(operation):
                yield "a fetch of a published name failed without a fault on its path"

    def check_time_limits(self, operation: Operation) -> Iterator[str]:
        elapsed_s = operation.end_s - operation.start_s
        limit_s = min(operation.timeout_s, operation.deadline_s)
        if operation.exit_code == EXIT_UNAVAILABLE and elapsed_s < limit_s:
            yield f"unavailable after {elapsed_s:.2f} s, before the limit of {limit_s} s"
        deadline_time_s = max(operation.start_s, operation.resume_s) + operation.deadline_s
        if operation.end_s > deadline_time_s + self._stall_limit_s:
            yield f"ran for {elapsed_s:.1f} s with --deadline {operation.deadline_s}"

    def check_resume(self, operation: Operation) -> Iterator[str]:
        """A fetch reuses its staged data and the correct generations of its output, and nothing else."""
        if operation.exit_code != 0:
            return
        resumed_bytes = operation.report["resumed_bytes"]
        if resumed_bytes < operation.staged_bytes:
            yield f"resumed {resumed_bytes} of {operation.staged_bytes} staged bytes"
        if not operation.has_staged_data:
            was_correct = operation.previous_sha256 == operation.report["sha256"]
            expected_bytes = operation.report["size_bytes"] if was_correct else operation.reusable_bytes
            if resumed_bytes != expected_bytes:
                yield f"resumed {resumed_bytes} bytes without staged data, expected {expected_bytes}"

    def check_unpublish(self, operation: Operation) -> Iterator[str]:
        """After recovery, a name that was unpublished or never published is not found."""
        if self._is_republished(operation.name):
            return
        unpublishes = self._history.find_operations("unpublish", operation.name)
        is_absent = (any(unpublish.exit_code == 0 for unpublish in unpublishes)
                     or not self._find_possible_publishes(operation))
        if operation.phase == "recovery" and is_absent and operation.exit_code != EXIT_NOT_FOUND:
            yield f"expected exit code {EXIT_NOT_FOUND}"

    def check_two_copies(self, operation: Operation) -> Iterator[str]:
        if operation.exit_code != 0:
            return
        store_ids = {row["store_id"] for row in operation.report["origins"] if row["confirmed"]}
        if len(store_ids) < 2 or len(set(operation.confirmed_by)) < 2:
            yield f"success with the stores {sorted(store_ids)} of {operation.confirmed_by}"
        # The stores are read shortly after the exit, so an unpublish or a fault can remove a copy first.
        if self._is_republished(operation.name) and any(
                unpublish.start_s < operation.end_s + self._stall_limit_s
                and unpublish.end_s > operation.start_s
                for unpublish in self._history.find_operations("unpublish", operation.name)):
            return
        damaged_nodes = find_damaged_nodes(self._history, operation.start_s, operation.end_s + 1)
        for origin in set(operation.confirmed_by) - set(operation.stored_on) - damaged_nodes:
            yield f"{origin} has confirmed, but its store lacks the bytes"

    def check_immutability(self, operation: Operation) -> Iterator[str]:
        others = [other for other in self._find_possible_publishes(operation)
                  if other.sha256 != operation.sha256]
        if operation.exit_code == EXIT_CONFLICT and not others:
            yield "a conflict without a publish of different content"
        if operation.exit_code == 0 and not self._is_republished(operation.name):
            if any(other.exit_code == 0 for other in others):
                yield "two different contents were confirmed"

    def check_publish_progress(self, operation: Operation) -> Iterator[str]:
        """A publish or unpublish is not unavailable while a majority can vote, even among competing ones."""
        if not self._has_met_reverse_change(operation):
            yield from self._check_majority(operation)

    def check_contended_progress(self, operation: Operation) -> Iterator[str]:
        """The same for a change that a concurrent command may have completed and reversed."""
        if self._has_met_reverse_change(operation):
            yield from self._check_majority(operation)

    def _has_met_reverse_change(self, operation: Operation) -> bool:
        reverse_kind = "unpublish" if operation.kind == "publish" else "publish"
        return "other publishers have changed the name" in operation.message and any(
            other.start_s < operation.end_s and other.end_s > operation.start_s
            for other in self._history.find_operations(reverse_kind, operation.name))

    def _check_majority(self, operation: Operation) -> Iterator[str]:
        if (operation.exit_code == EXIT_UNAVAILABLE and operation.timeout_s > self._stall_limit_s
                and can_commit(self._history, operation) and not self._can_be_untrusted(operation)):
            yield "unavailable although a majority of the origins was reachable"

    def check_query_progress(self, operation: Operation) -> Iterator[str]:
        origin_count = count_confirming_origins(self._history, operation, self._stall_limit_s)
        if origin_count >= count_majority(self._history) and operation.timeout_s > self._stall_limit_s:
            if operation.exit_code == EXIT_UNAVAILABLE or not is_confirmed(operation):
                yield f"no confirmed answer although {origin_count} origins were reachable"

    def check_replication(self) -> Iterator[str]:
        yield from (f"{origin} does not catch up" for origin in self._history.lagging_origins)
        for snapshot in self._history.store_snapshots:
            for publish in self._history.find_operations("publish"):
                # A directory has no SHA-256 of its source.
                if (publish.exit_code == 0 and publish.sha256 and publish.end_s < snapshot.time_s
                        and publish.sha256 not in snapshot.sha256s
                        and not self._history.find_operations("unpublish", publish.name)):
                    yield f"{snapshot.origin} has no intact copy of {publish.name} after recovery"

    def check_daemon_exits(self) -> Iterator[str]:
        for daemon_exit in self._history.daemon_exits:
            if daemon_exit.exit_code != daemon_exit.expected_code:
                yield f"unexpected exit code: {daemon_exit}"
