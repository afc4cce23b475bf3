# Game update displaces pack of earlier client

- **Found by** an independent model tester.
- **Symptom.** The first update after the upgrade from 0.4.0 displaced the file of a pack of higher priority.
- **Cause.** Only the records of the fetched component were identified.
- **Fix.** Each earlier record that shares a file gets its own statement.
- **Test.** `tests/e2e/cases/components/game_update_displaces_pack_of_earlier_client.py`. `ComponentModelTest` covers the kind.
