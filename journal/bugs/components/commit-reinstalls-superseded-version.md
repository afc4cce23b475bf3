# Commit reinstalls superseded version

- **Found by** an independent model tester.
- **Symptom.** After a version without a statement was staged, a fetch kept the older staged version of its own component, and `commit` downgraded to it.
- **Cause.** The staged version passed through the one file `commit.staged`, which was also the commit log. A version without a statement could not leave it, so the fetch erased that one.
- **Fix.** The end of each commit removes every staged version that it supersedes. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_reinstalls_superseded_version.py`.
