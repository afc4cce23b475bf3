# Next channel erases staged hotfix

- **Found by** an independent model tester.
- **Symptom.** A fetch of the channel of preloads with nothing to install erased a staged hotfix.
- **Cause.** Only installed versions counted as later ones.
- **Fix.** Staged versions count too. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_erases_staged_hotfix.py`.
