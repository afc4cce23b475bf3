# Update keeps dropped file without read permission

- **Found by** an independent model tester.
- **Symptom.** A dropped file that the player may not read stayed without a warning.
- **Cause.** `EACCES` counted as a modification.
- **Fix.** The file is displaced.
- **Test.** `tests/e2e/cases/components/update_keeps_dropped_file_without_read_permission.py`.
