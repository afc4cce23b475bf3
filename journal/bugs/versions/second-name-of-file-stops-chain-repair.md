# A second name of a single file stopped the repair of its chain

An independent model tester (versions) found it. The case is `second_name_of_file_stops_chain_repair`.

The file of 2.0 was published under a wrong name too, which was then cancelled. The later `unpublish` of 2.0 neither connected 1.0 and 3.0 nor warned, and that update took 2.4 MB instead of 9 kB.
[Both names share one rollback delta](other-product-keeps-cancelled-rollback-delta.md), which had kept the timestamp of the second name, so 2.0 seemed to have no base.

- The unpublish of one name gives the deltas the timestamp of the other. They are thus also removed if both names are cancelled. A released version gives them only to a public one, because a cancellation must not remove them.
  Deltas of another key stay as they are, because consoles need not trust the key of the `unpublish`.
- While both names are published, a version without deltas takes its bases from one with an equal `bases` record.

The cost is one vote for each such delta.

Tests: the case, `PublishLibraryTest.SharedRollbackDeltaGoesWithTheLastCancelledName` and `PublishLibraryTest.ChainThroughAFileWithASecondPublicNameIsFound`.
