# Failed commit keeps superseded version

- **Found by** an independent model tester.
- **Symptom.** After a rolled-back commit, `uninstall` erased the staged game instead of the staged pack, which `commit` then installed again.
- **Cause.** The staged version passed through the one file `commit.staged`, which was also the commit log. A failed commit left its overlay there, which kept the version from being parked.
- **Fix.** A commit writes a log of its own, and never changes a staged version. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/failed_commit_keeps_superseded_version.py`.
