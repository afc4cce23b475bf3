"""The output of a check."""
import collections

from .checker import Checker, Violation
from .crowd_checker import measure_full_port_fraction
from .history import History

# docs/name-history.md has these limits. Their violations are printed, but do not change the exit code.
EXPECTED_FAILURES = {"contended_progress"}


def print_report(history: History, checker: Checker, violations: list[Violation]) -> int:
    """Prints the violations and a summary, and returns the exit code."""
    for violation in violations:
        label = "EXPECTED FAILURE" if violation.promise in EXPECTED_FAILURES else "VIOLATION"
        print(f"{label} {violation.promise}: {violation.description}")
    for kind in sorted({operation.kind for operation in history.operations}):
        counts = collections.Counter(operation.exit_code for operation in history.find_operations(kind))
        print(f"{kind} count by exit code: {dict(sorted(counts.items()))}")
    if history.port_bits_per_s:
        print(f"{measure_full_port_fraction(history):.0%} of the consoles arrived at a full port")
    longest_stall_s = max(map(checker.measure_stall, history.find_operations("fetch")), default=0)
    print(f"seed {history.seed}: {len(history.operations)} operations, {len(history.faults)} faults, "
          f"longest stall {longest_stall_s:.2f} s, {len(violations)} violations")
    return 1 if {violation.promise for violation in violations} - EXPECTED_FAILURES else 0
