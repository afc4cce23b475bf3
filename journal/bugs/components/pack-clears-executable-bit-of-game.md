# Pack clears executable bit of game

- **Found by** an independent model tester.
- **Symptom.** A pack of lower priority with an equal file cleared the game's executable bit.
- **Cause.** Only the bytes decided an override.
- **Fix.** One table decides each shared path. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/pack_clears_executable_bit_of_game.py`. `ComponentModelTest` covers the kind.
