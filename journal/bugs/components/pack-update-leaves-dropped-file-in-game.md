# Pack update leaves dropped file in game

- **Found by** an independent model tester.
- **Symptom.** A pack dropped a file with which it had displaced the game's, and its bytes stayed.
- **Cause.** The planner skipped each dropped path that another version lists, and only `uninstall` checked for displaced entries.
- **Fix.** One table decides each shared path. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/pack_update_leaves_dropped_file_in_game.py`. `ComponentModelTest` covers the kind.
