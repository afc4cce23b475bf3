# Commit fails after priority change

- **Found by** an independent model tester.
- **Symptom.** `commit` exited 6 after one of two components whose priorities had changed.
- **Cause.** The stored plan expected a kept file at its path, but it was in `.rankcast-overridden`.
- **Fix.** `commit` plans again, and stages such a file from its stored copy. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_fails_after_priority_change.py`.
