# Estimate omits overridden copies

- **Found by** an independent model tester.
- **Symptom.** The estimate was 1 MB, and the installation needed 21 MB.
- **Cause.** Only a fetch added the copies of overridden files.
- **Fix.** The plan of the shared paths lists its copies, and each space check and estimate counts that list.
- **Test.** `tests/e2e/cases/components/estimate_omits_overridden_copies.py`.
