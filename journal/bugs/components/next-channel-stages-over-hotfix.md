# Next channel stages over hotfix

- **Found by** an independent model tester.
- **Symptom.** `--preload --wait --stage` replaced a staged hotfix by its base.
- **Cause.** Only installed versions counted as later ones.
- **Fix.** Staged versions count too. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_stages_over_hotfix.py`.
