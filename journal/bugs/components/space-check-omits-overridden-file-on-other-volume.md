# Space check omits overridden file on other volume

- **Found by** an independent model tester.
- **Symptom.** An update failed after its download if an overridden file was staged on another volume.
- **Cause.** The move into the store was assumed to be a rename.
- **Fix.** The plan of the shared paths lists its copies, and each space check and estimate counts that list.
- **Test.** `tests/e2e/cases/components/space_check_omits_overridden_file_on_other_volume.py`.
