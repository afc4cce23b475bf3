# `commit` ignored a rollback during the last syncs of `--stage`

`rollback_during_staging_is_committed`, found by an independent model tester (clients and connectors). The fetch had saved that record.

**Cause.** It then listed the record among those that `commit` tolerates.

**Fix.** See [rollback-by-other-key-is-committed.md](rollback-by-other-key-is-committed.md).

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/rollback_during_staging_is_committed.py`.
