# Copied output preloads whole version

- **Found by** an independent model tester.
- **Symptom.** Under embargo, a copied directory preloaded the whole version.
- **Cause.** Only the cached index in the state directory identified the installed version.
- **Fix.** The record has the digest of its index.
- **Test.** `tests/e2e/cases/components/copied_output_preloads_whole_version.py`.
