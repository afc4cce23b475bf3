# Staged rollback of earlier client is refused

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** On an installation of 0.4.0, `commit` erased a staged rollback, and exited 4. It was a regression of the check for a copied installation.
- **Cause.** That check recognizes a rollback by the inherited name of the installed version, and the names of such a record are not inherited.
- **Fix.** The check ignores records of earlier releases, which no copy has.
- **Test.** `tests/e2e/cases/components/staged_rollback_of_earlier_client_is_refused.py`.
