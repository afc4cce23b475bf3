# The rollback delta of a cancelled version survived an interrupted unpublish

A model developer found it by reading. The case is `repeated_unpublish_keeps_cancelled_rollback_delta`.

**Symptom.** An `unpublish` of a version under embargo was killed after its vote. Its repeat exited 0, and left the rollback delta on the origins. A delta that was still being uploaded during the unpublish stayed too.

**Cause.** Deltas are found by the timestamp of their version, and removed only if that was never released. The tombstone had replaced both facts.

| Option | Result |
|---|---|
| Take the timestamp from the remaining `bases` record | Nothing shows whether the version was released. Rejected |
| Mark or remove the deltas before the vote | It delays the withdrawal, and a failed vote leaves a wrong state. Rejected |
| **The tombstone of a cancelled version has that version's timestamp plus 1** | The vote itself stores both facts |

**Fix.** The repeat, and a publish under embargo after its deltas, remove those that match the tombstone. No other tombstone matches a version. It still outranks the version's records with the same sequence number, and still differs
for each publication, which the derivation of release keys needs.

**Cost.** One more read in a publish under embargo with a base. The format is unchanged. A repeat writes a new tombstone, which cancels a running publish, so it [removes the deltas before its vote](interrupted-repeat-forgets-cancelled-rollback-delta.md).

**Tests.** The case, and `PublishLibraryTest.RollbackDeltaDoesNotOutliveAVersionThatIsCancelledDuringItsUpload`.
