# Mirror error keeps dropped files

- **Found by** an independent model tester.
- **Symptom.** One status 503 for a lookup made the update of an unrecorded installation keep its dropped files for good.
- **Cause.** The failed request counted as a missing record.
- **Fix.** The lookup is repeated until the mirror answers. See [errors-and-absence.md](../../errors-and-absence.md).
- **Test.** `tests/e2e/cases/components/mirror_error_keeps_dropped_files.py`.
