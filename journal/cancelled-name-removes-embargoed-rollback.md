# Cancelling a second name removes the rollback delta of a name under embargo

An independent model tester (a review of late fixes) found it. The case `cancelled_name_removes_embargoed_rollback` is an expected failure; this bug is open, and release `968c958` has it too.

Two names of one single file are under embargo with different bases, and the later one is cancelled. A rollback from the other then takes 3.07 MB instead of 5 kB, until that is published again with its `--base`.

The shared delta has one timestamp, and `unpublish` recognizes the other name only by an equal `bases` record. Leaving the delta with the earlier name, as [for a public one](cancelled-name-with-other-bases-removes-rollback-delta.md),
would move the loss to the cancellation of that name. A fix has to compare the files, which needs the index and thus the key of each candidate. It was not built.
