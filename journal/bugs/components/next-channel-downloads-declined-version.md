# Next channel downloads declined version

- **Found by** an independent model tester.
- **Symptom.** With a hotfix installed, each run preloaded the whole rollback, discarded it, and counted as a completed fetch.
- **Cause.** The decision followed the preload.
- **Fix.** The preload runs the same search first. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_downloads_declined_version.py`.
