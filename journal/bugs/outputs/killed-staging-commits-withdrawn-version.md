# A killed `--stage` left a version that no withdrawal erased

`killed_staging_commits_withdrawn_version`, found by an independent model tester (clients and connectors). `commit` installed it.

**Cause.** The log was written before `staged-source`.

**Fix.** Under the lock, the old log is removed, the source is written, and then the new log.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/killed_staging_commits_withdrawn_version.py`.
