# Backup copied over output keeps dropped file

- **Found by** an independent model tester.
- **Symptom.** After a backup was copied over the output, the files of the later version stayed for good.
- **Cause.** The restored record erased that of the later version.
- **Fix.** The records are reconciled with the files before the plan. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/backup_copied_over_output_keeps_dropped_file.py`. `ComponentModelTest` covers the kind.
