# Commit downgrades copied installation

- **Found by** an independent model tester.
- **Symptom.** `commit` installed a staged 2.0 over a copy of 3.0 that had replaced the output.
- **Cause.** Only a fetch on this console removed a staged version.
- **Fix.** `commit` exits 4, and removes the staged version, if the output has a later one that the staging did not know. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_downgrades_copied_installation.py`.
