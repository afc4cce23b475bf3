"""The promises of a restore of all origins. Each check yields a description of each violation.

The phases are "lost" from the backup to the restore, "restored" until `recover-history` has succeeded, and
then "recovered". Every router has the changes of the lost phase, and no origin has its contents.
"""
import dataclasses
from collections.abc import Iterator

from .checker import Check, Checker, Violation
from .history import History, Operation


class RestoreChecker(Checker):
    """Treats `recover-history` as an unpublish of each name whose publish was lost.

    The other promises then require that no other change is undone, a lost unpublish included.
    """

    def __init__(self, history: History, stall_limit_s: float) -> None:
        start_s = min((fault.start_s for fault in history.faults if fault.kind == "restore"), default=0)
        self._recovery_times_s = [recovery.end_s for recovery in history.find_operations("recover-history")
                                  if recovery.exit_code == 0]
        withdrawals = [Operation("unpublish", publish.name, [], "recovered", start_s=start_s, end_s=end_s)
                       for end_s in self._recovery_times_s
                       for publish in history.find_operations("publish") if publish.phase == "lost"]
        super().__init__(dataclasses.replace(history, operations=[*history.operations, *withdrawals]),
                         stall_limit_s)

    def find_violations(self) -> list[Violation]:
        violations = super().find_violations()
        if not self._recovery_times_s:
            violations.append(Violation("explicit_recovery", "no recover-history has succeeded"))
        return violations

    def _list_checks(self, kind: str) -> list[Check]:
        if kind == "recover-history":
            return []
        return [*super()._list_checks(kind), self.check_explicit_recovery]

    def check_explicit_recovery(self, operation: Operation) -> Iterator[str]:
        if operation.phase == "restored" and operation.kind != "fetch" and operation.exit_code == 0:
            yield "restored origins have accepted a change before recover-history"
