# Uninstall erases other staged version

- **Found by** an independent model tester.
- **Symptom.** The uninstall of a pack erased the staged update of a game without a statement.
- **Cause.** The staged version passed through the one file `commit.staged`, which was also the commit log, and `uninstall` erased whatever that held.
- **Fix.** The end of the commit removes only the staged versions that it supersedes. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/uninstall_erases_other_staged_version.py`.
