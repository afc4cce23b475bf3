# Commit fails on mode of overridden file

- **Found by** an independent model tester.
- **Symptom.** `commit` exited 6 with "has the wrong executable bit" after the first of two components.
- **Cause.** The stored plan had no change of mode for a file that was overridden at the staging.
- **Fix.** `commit` plans again. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_fails_on_mode_of_overridden_file.py`.
