# Next channel undoes hotfix of earlier client

- **Found by** an independent model tester.
- **Symptom.** After the upgrade from 0.4.0, the channel of preloads replaced the installed hotfix by its base.
- **Cause.** The decision needed the installed statement, which such a record lacks.
- **Fix.** The search looks up the recorded names, and compares the file table of each that descends from the target. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/next_channel_undoes_hotfix_of_earlier_client.py`.
