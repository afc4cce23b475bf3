# Another product keeps the rollback delta of a cancelled version

An independent model tester (versions) found it. The case `other_product_keeps_cancelled_rollback_delta` is an expected failure; this bug is open.

The unpublish of a version that was never released leaves its rollback delta if a later version of any product has lost its base. `can_share_deltas` in `VersionGraph::list_outgoing_contents` matches every later
version that has a bases record and no rollback delta, whatever its files. By reading, that also skips the signing of outgoing deltas and the restoring of the timestamp in a repeated publish. No fix was tried.
