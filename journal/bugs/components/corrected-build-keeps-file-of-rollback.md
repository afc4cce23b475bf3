# Corrected build keeps file of rollback

- **Found by** an independent model tester.
- **Symptom.** After a rollback to a version without a statement, the next build left that version's bytes at an overridden path.
- **Cause.** The records said that the expansion supplies the path.
- **Fix.** One table decides each shared path. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/corrected_build_keeps_file_of_rollback.py`. `ComponentModelTest` covers the kind.
