# A commit of two components could end after the first

- **Found by** an independent model tester.
- **Symptom.** After an I/O error in the second component, a new expansion stayed beside the old game, and `recover` had nothing to do.
- **Cause.** Each component had its own log, and nothing recorded that they belonged together.
- **Fix.** All are checked first, and the end of the first marks the others, which a recovery then commits. See [staged-versions.md](../../staged-versions.md#several-components).
- **Tests.** `tests/e2e/cases/components/commit_of_two_components_is_not_atomic.py`, `StagingModelTest` and `FailedCallTest.RecoveryBetweenTwoComponents`.
