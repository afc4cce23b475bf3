# Windows running program is displaced for good

- **Found by** an independent model tester.
- **Symptom.** Each update beside the running game kept its old program as a file of the player.
- **Cause.** A verified backup whose deletion failed was displaced.
- **Fix.** It moves to `trash`, which each commit empties. A backup on another volume than the state is still displaced.
- **Test.** `tests/e2e/cases/components/windows_running_program_is_displaced_for_good.py`. Also `ComponentOverlayTest`.
