# Upgraded console keeps bad build in rollback

- **Found by** an independent model tester.
- **Symptom.** A rollback to a version without a statement was installed beside a build that 0.4.0 had recorded.
- **Cause.** Recorded names were looked up only for a fetched version with a statement.
- **Fix.** They are also looked up if the record has the requested name, so the build's adoption counts.
- **Test.** `tests/e2e/cases/components/upgraded_console_keeps_bad_build_in_rollback.py`.
