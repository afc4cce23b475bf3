# Failed commit blocks staging of other component

- **Found by** an independent model tester.
- **Symptom.** After a killed `commit`, `fetch --stage` of another component exited 6.
- **Cause.** The staged version passed through the one file `commit.staged`, which was also the commit log, and could not leave it after the overlay.
- **Fix.** Each staged version has its own directory. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/failed_commit_blocks_staging_of_other_component.py`.
