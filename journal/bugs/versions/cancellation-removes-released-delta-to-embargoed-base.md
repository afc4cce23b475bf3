# A cancellation removed a released delta to a base that had been under embargo

An independent model tester (review of the fixes) found this gap in [the fix for shared deltas](cancelled-name-removes-embargoed-rollback.md). The case is `cancellation_removes_released_delta_to_embargoed_base`.

A file got two names while its base was under embargo. After the release and the unpublish of one, the cancellation of the other removed their delta, so a rollback downloaded the whole file.

The unpublish knew the bases only from the `bases` record, which omits those under embargo. It now also takes them from the aliases, with the same function as a cancellation. The fix has no cost.

Test: the case.
