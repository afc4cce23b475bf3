# Next channel keeps withdrawn hotfix

- **Found by** an independent model tester.
- **Symptom.** The fetch kept an unpublished hotfix as its `later_version`.
- **Cause.** It never looked at that version's name.
- **Fix.** A version whose name has a tombstone is not a later one. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_keeps_withdrawn_hotfix.py`.
