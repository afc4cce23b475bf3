"""The promises of entitlements and mirrors. Each check yields a description of each violation."""
import dataclasses
from collections.abc import Iterator

from .checker import Check, Checker, Violation
from .history import EXIT_NOT_ENTITLED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, Operation
from .name_events import check_linearizability
from .reachability import find_faults

RESTRICTED_PREFIX = "/paid"
TITLE_PREFIX = f"{RESTRICTED_PREFIX}/title"


def is_entitled(operation: Operation) -> bool:
    return not operation.name.startswith(RESTRICTED_PREFIX) or operation.token in ("", "valid")


def can_read(operation: Operation) -> bool:
    """A mirror cannot check that a token has expired."""
    return is_entitled(operation) or (operation.token == "expired" and operation.has_mirror)


class AccessChecker(Checker):
    def measure_stall(self, fetch: Operation) -> float:
        return super().measure_stall(fetch) if is_entitled(fetch) else 0

    def _list_checks(self, kind: str) -> list[Check]:
        if kind == "mirror":
            return [self.check_mirror_secrecy]
        checks: list[Check] = [self.check_mirror_progress, self.check_mirror_withdrawal]
        return [*super()._list_checks(kind), self.check_entitlement, *(checks if kind == "fetch" else [])]

    def _check_name_history(self) -> list[Violation]:
        """A listing without a token omits the restricted names."""
        operations = [operation for operation in self._history.operations if can_read(operation)]
        return [Violation("linearizability", text) for text in check_linearizability(
            dataclasses.replace(self._history, operations=operations), self._stall_limit_s)]

    def _list_exit_codes(self, operation: Operation) -> set[int]:
        """Without a token, the exit code does not show whether the name exists."""
        codes = super()._list_exit_codes(operation)
        if not can_read(operation) or not operation.targets:
            codes.discard(EXIT_NOT_FOUND)
        # An export fails if a name is withdrawn between its listing and its copy.
        if operation.kind == "mirror" and not any(
                unpublish.start_s < operation.end_s and unpublish.end_s > operation.start_s
                for unpublish in self._history.find_operations("unpublish")):
            codes.discard(EXIT_NOT_FOUND)
        return codes if is_entitled(operation) else codes | {EXIT_NOT_ENTITLED}

    def _can_be_untrusted(self, operation: Operation) -> bool:
        return False

    def _find_last_export(self, fetch: Operation) -> float:
        """Returns the start of the last `mirror` command that succeeded before `fetch`."""
        return max((export.start_s for export in self._history.find_operations("mirror")
                    if export.exit_code == 0 and export.end_s < fetch.start_s), default=0)

    def check_entitlement(self, read: Operation) -> Iterator[str]:
        if can_read(read):
            return
        if read.kind == "list" and read.report.get("publications"):
            yield f"a listing with the token {read.token!r} has restricted names"
        if read.kind != "list" and (read.exit_code == 0 or read.sha256):
            yield f"a read with the token {read.token!r} has succeeded"

    def check_mirror_secrecy(self, export: Operation) -> Iterator[str]:
        yield from (f"the mirror has the name or the bytes of {name}" for name in export.readable_names)

    def check_mirror_progress(self, fetch: Operation) -> Iterator[str]:
        """A mirror without a fault supplies each name that it has exported, whatever the routers do."""
        if (fetch.has_mirror and is_entitled(fetch) and fetch.exit_code == EXIT_UNAVAILABLE
                and fetch.timeout_s > self._stall_limit_s and not fetch.resume_s
                and all(fault.target != "mirror"
                        for fault in find_faults(self._history, fetch.start_s, fetch.end_s))
                and any(publish.end_s < self._find_last_export(fetch)
                        for publish in self._find_confirmed_publishes(fetch))):
            yield "unavailable although the mirror had the name"

    def check_mirror_withdrawal(self, fetch: Operation) -> Iterator[str]:
        if fetch.exit_code == 0 and not fetch.targets and any(
                unpublish.exit_code == 0 and unpublish.end_s < self._find_last_export(fetch)
                for unpublish in self._history.find_operations("unpublish", fetch.name)):
            yield "the mirror has served a name that was withdrawn before its last export"
