# Dry run overstates adopted download

- **Found by** an independent model tester.
- **Symptom.** The preview showed a first installation for each version without a direct delta.
- **Cause.** It ignored the pieces that such a console has.
- **Fix.** It counts the frames of the missing pieces.
- **Test.** `tests/e2e/cases/studio/dry_run_overstates_adopted_download.py`.
