# A second base detached an earlier version

Case `second_base_detaches_earlier_version`, found by an independent model tester (a third review of the chain of bases).

**Symptom.** An update or rollback by name kept the other version's archives, if a version in between had two bases and the other one gave the smaller delta.

**Cause.** A regression of [the fix for linked expansions](second-base-of-game-links-expansions.md), which took the base with the smallest delta for the predecessor. That guess was
also wrong for a game that reuses much of an expansion.

**Fix.** The sizes no longer count. All of the several bases are weak links, but only for a version that shares no program with the installed one or has dropped one.

**Cost.** Such a version still keeps old files in these two situations, unless it shares most paths and half of the bytes.

**Tests.** The case, and `AdditionalBaseOfAGameDoesNotConnectItsExpansions`.
