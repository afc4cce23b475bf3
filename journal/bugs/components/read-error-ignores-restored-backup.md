# Read error ignores restored backup

- **Found by** an independent model tester.
- **Symptom.** After one failed read, the update of a restored backup kept its dropped files.
- **Cause.** One `EIO` counted as a damaged copy of the records.
- **Fix.** The read is repeated once. See [errors-and-absence.md](../../errors-and-absence.md).
- **Test.** `tests/e2e/cases/components/read_error_ignores_restored_backup.py`.
