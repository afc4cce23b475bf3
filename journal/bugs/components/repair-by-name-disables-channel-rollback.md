# Repair by name disables channel rollback

- **Found by** an independent model tester.
- **Symptom.** After a fetch of the installed version by its name, its channel no longer rolled it back.
- **Cause.** The record had only the last requested name.
- **Fix.** It keeps each channel that has led to the version. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/repair_by_name_disables_channel_rollback.py`.
