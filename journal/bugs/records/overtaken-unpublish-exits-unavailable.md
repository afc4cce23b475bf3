# An overtaken `unpublish` exits 3

Case `overtaken_unpublish_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, an `unpublish` exited 3 if the name was published twice more during its vote.

**Cause.** Any record beyond the next slot counted as a sign that another publisher may have completed and reversed the change.

**Fix.** A publication after a tombstone starts an epoch. If the epoch has not risen, no tombstone was committed, and the command proposes again.

If the epoch has risen, see [reversed-unpublish-exits-unavailable.md](reversed-unpublish-exits-unavailable.md).

**Cost.** None.

**Tests.** The cases, and `LinearizabilityTest` for the safety of the second proposal.
