# Commit displaces moved directory of pack

- **Found by** an independent model tester.
- **Symptom.** `commit` displaced the link to a directory that the player had moved since the staging.
- **Cause.** The commit ran the stored plan, which knew no such link.
- **Fix.** `commit` plans again. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_displaces_moved_directory_of_pack.py`.
