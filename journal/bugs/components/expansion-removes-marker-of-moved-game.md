# Expansion removes marker of moved game

- **Found by** an independent model tester.
- **Symptom.** The fetch of an expansion removed the marker of a half-updated game that had lost its state directory.
- **Cause.** Only the state named the interrupted component.
- **Fix.** The marker has the provenance. It is not synced, so a power loss before the move can still lose it.
- **Test.** `tests/e2e/cases/components/expansion_removes_marker_of_moved_game.py`.
