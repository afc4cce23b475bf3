# Open: cancelling a third name of a file removes a public rollback delta

Case `cancelled_third_name_removes_public_rollback`, found by an independent model tester (review of the fixes).

**Symptom.** Cancelling an embargoed name of a single file removes the rollback delta of a public name, if a second name with other bases was
unpublished before. The rollback takes 3 MB instead of 12 kB.

**Cause.** By reading, the shared delta keeps the timestamp of the unpublished name, so it seems to belong to no version.

**Fix.** Open, like [the case with two names](cancelled-name-removes-embargoed-rollback.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
