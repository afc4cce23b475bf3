# Dry run omits deletions of channel

- **Found by** an independent model tester.
- **Symptom.** For a base without a statement, the preview omitted the files that a console on a channel loses.
- **Cause.** It assumed fetches by name.
- **Fix.** It lists them, with `replaced` false.
- **Test.** `tests/e2e/cases/studio/dry_run_omits_deletions_of_channel.py`.
