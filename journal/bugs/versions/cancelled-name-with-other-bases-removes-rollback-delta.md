# Cancelling a second name of a file removed a released rollback delta

A model developer found the case `cancelled_name_with_other_bases_removes_rollback_delta` while fixing [the shared deltas](other-product-keeps-cancelled-rollback-delta.md) of two names of one single file.

The second publish gave the shared delta its own timestamp. `unpublish` recognizes the first name only by an equal `bases` record, so it removed the delta, and a rollback took 3.07 MB instead of 6 kB.

We first left it open, because skipping such deltas needs a listing of all names in each publish. But the vote returns the manifest that it has replaced. Only if that has another timestamp, a publish under embargo
lists the names, and restores the timestamp if a public version has it.

The cost is that listing and a second vote. Names under embargo needed [a comparison of the files](cancelled-name-removes-embargoed-rollback.md).

Test: the case.
