# Read error defeats adoption

- **Found by** an independent model tester.
- **Symptom.** After one failed read, an adoption kept the dropped files for good.
- **Cause.** One `EIO` counted as a damaged file, which matches no version.
- **Fix.** The read is repeated once. See [errors-and-absence.md](../../errors-and-absence.md).
- **Test.** `tests/e2e/cases/components/read_error_defeats_adoption.py`.
