# An overtaken `unpublish` exits 3

Case `overtaken_unpublish_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, an `unpublish` exited 3 if the name was published twice more during its vote.

**Cause.** Any record beyond the next slot counted as a sign that another publisher may have completed and reversed the change.

**Fix.** A publication after a tombstone starts an epoch. If the epoch has not risen, no tombstone was committed, and the command proposes again.

**Still open.** In `reversed_unpublish_exits_unavailable`, an expected failure, the name is withdrawn and published again. The same holds for a publish or release that others overtake twice. Origins keep only
the newest record of such a name, so the states after "completed, then reversed" and "never committed" are equal. A second proposal could withdraw the later publication, and
exit 0 could report a change that never happened. Exit 3 says that the outcome is unknown. Channels [have a history](overtaken-channel-set-exits-unavailable.md), which decides it.

**Cost.** None.

**Tests.** The cases, and `LinearizabilityTest` for the safety of the second proposal.
