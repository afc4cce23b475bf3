# A rollback delta did not survive two unpublishes of one file

An independent model tester (a review of recent fixes) found it. The case is `cancelled_second_name_removes_released_rollback`.

A released single file was published again under embargo with a second name. After the unpublish of the first name and then of the second, a rollback took 3.07 MB instead of 4 kB. The shared delta had the timestamp of
the second name, whose cancellation found no other name and removed it. [The delta now keeps the timestamp of the released name](cancelled-name-with-other-bases-removes-rollback-delta.md).

Test: the case.
