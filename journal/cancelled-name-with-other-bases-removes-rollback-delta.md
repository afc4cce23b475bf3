# Cancelling a second name with other bases removes a rollback delta

A model developer found it while fixing [the shared deltas](other-product-keeps-cancelled-rollback-delta.md) of two names of one single file. The case
`cancelled_name_with_other_bases_removes_rollback_delta` is an expected failure; this bug is open, and release `968c958` has it too.

The second publish gives the shared delta its own timestamp. `unpublish` recognizes the first name only by an equal `bases` record, so it removes the delta, and a rollback takes 3.07 MB instead of 6 kB.
Publishing the first name again with its `--base` restores it.

A publish under embargo could skip each delta and route record that a released version already has. That needs a listing of all names before those uploads, which fails while the origins reach each other only through the
publisher. It was not built.
