# Commit keeps dropped file in moved directory

- **Found by** an independent model tester.
- **Symptom.** `commit` kept a dropped file whose directory had been moved since the staging.
- **Cause.** The stored plan did not follow the new link, and took the file for missing.
- **Fix.** `commit` plans again. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_keeps_dropped_file_in_moved_directory.py`.
