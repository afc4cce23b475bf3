# Stat error undoes hotfix

- **Found by** an independent model tester.
- **Symptom.** After one failed `stat` of the output, the fetch replaced the hotfix by its base.
- **Cause.** The error counted as a missing output.
- **Fix.** The search reports the error. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/stat_error_undoes_hotfix.py`.
