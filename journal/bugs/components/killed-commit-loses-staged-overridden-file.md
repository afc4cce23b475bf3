# Killed commit loses staged overridden file

- **Found by** an independent model tester.
- **Symptom.** After a killed `commit`, another component's fetch deleted a staged file.
- **Cause.** The commit had moved it to `.rankcast-overridden`, whose sweep knew only installed versions.
- **Fix.** That sweep keeps the contents of staged versions. The case killed the commit at its rewrite of `commit.staged`, which no longer happens; it now kills it at the next step, the write of the log. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/killed_commit_loses_staged_overridden_file.py`.
