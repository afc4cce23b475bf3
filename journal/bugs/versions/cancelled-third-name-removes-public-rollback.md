# Cancelling a third name of a file removed a public rollback delta

An independent model tester (review of the fixes) found it. The case is `cancelled_third_name_removes_public_rollback`.

**Symptom.** Cancelling an embargoed name of a single file removed the rollback delta of a public name, if a second name with other bases was
unpublished before. The rollback took 3.07 MB instead of 4 kB.

**Cause.** The shared delta kept the timestamp of the unpublished name, so it seemed to belong to no version, and the third name took it.

**Fix and cost.** See [the case with two names](cancelled-name-removes-embargoed-rollback.md).

**Tests.** The case, and `PublishLibraryTest.CancelledNamesKeepTheRollbackDeltaOfAFileThatWasReleasedAndUnpublished`.
