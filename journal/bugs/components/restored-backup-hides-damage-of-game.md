# Restored backup hides damage of game

- **Found by** an independent model tester.
- **Symptom.** After a restore, `verify` and the repair passed with a damaged file of the game.
- **Cause.** The record of an absent pack redirected each check to the stored copy.
- **Fix.** The records are reconciled with the files before the plan. See [shared-paths.md](../../shared-paths.md). An overridden path must also have an entry that ranks at least as high.
- **Test.** `tests/e2e/cases/components/restored_backup_hides_damage_of_game.py`. `ComponentModelTest` covers the kind.
