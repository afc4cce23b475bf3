# A refused fetch erased the staged version

`failed_fetch_erases_staged_version`, found by an independent model tester (updates). An expansion that did not fit exited 6, and `commit` then exited
4.

**Cause.** A fetch removed the log and the staged files before its checks.

**Fix.** The staged version stays until the new one is complete. It goes earlier only after all checks, if the new one needs the same staged files or
their space. A `commit` that is rolled back also stages its version again.

**Cost.** Both versions can be on the disk at once.

**Test.** `tests/e2e/cases/outputs/failed_fetch_erases_staged_version.py`, and `DurabilityTest.StagedVersionSurvivesAFailedCommit`.
