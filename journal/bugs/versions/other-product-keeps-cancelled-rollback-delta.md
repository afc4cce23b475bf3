# Another product kept the rollback delta of a cancelled version

An independent model tester (versions) found it. The case is `other_product_keeps_cancelled_rollback_delta`.

The unpublish of a version that was never released left its rollback delta if a later version of any product had lost its base. Two names of one single file share a rollback delta, which has the timestamp of only
one of them. `VersionGraph` took every later version with a `bases` record and no delta of its own for such a second name. The same check also kept a repeated publish from signing the version's deltas.

The check assumed that the earlier name keeps the delta. A run showed the opposite: the second publish signs the same content again, with its own timestamp. So cancelling a second name
removed the delta of a public first one, and a rollback took 3.07 MB instead of 131 kB.

A version now counts as a second name only if its `bases` record has the same content ID, which means the same public bases, whichever is the later one. Only `unpublish` uses that check.
An exact check would fetch and decrypt the index of each candidate, which fails for the embargo of another key. Two names with different bases have [a fix of their own](cancelled-name-with-other-bases-removes-rollback-delta.md),
and a cancellation [now makes that exact check](cancelled-name-removes-embargoed-rollback.md).

Tests: the case, and `PublishLibraryTest.CancelledNameKeepsTheRollbackDeltaOfAnEarlierNameWithTheSameFile`.
