# A rollback delta outlived its unpublished base

An independent model tester (history) found it. The case is `rollback_delta_outlives_unpublished_base`.

An operator unpublished a base with a leaked file as soon as its successor was fetchable. The publish was still uploading the rollback delta, which has that file, and committed
it afterwards. Any console could decrypt it. Nothing tied a delta's vote to the name under which it is stored.

Each rollback delta and waypoint record now has two checks that its owner is published:

1. Between its upload and its vote, so a delta whose base goes during the long upload never becomes fetchable.
2. After its vote, or after any failure. An unpublish lists names after its own vote, so either it sees the delta or this check sees the tombstone.

If the owner is gone, the publisher commits a tombstone for the internal name, which also deletes an unfinished upload. The deltas that `unpublish` adds take the same path.
The checks are listings and not lookups, because the concurrent ballots of several records on one owner would preempt each other.

The cost is two listings for each delta and record, after the version is public. A publisher that is killed between the first check and the second, while the
base is unpublished within the same round trips, leaves the delta until the next `unpublish` of any name.

Tests: the case, and `PublishLibraryTest.RollbackDeltaDoesNotOutliveABaseThatIsUnpublishedDuringItsUpload`.
