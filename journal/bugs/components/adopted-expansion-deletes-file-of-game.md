# Adopted expansion deletes file of game

- **Found by** an independent model tester.
- **Symptom.** In another downloader's directory, the update of an expansion deleted a file that the unrecorded game lists too.
- **Cause.** The adopted version counted as the only owner of its paths.
- **Fix.** While the output has unlisted entries, its dropped files are displaced and reported. Nothing can tell whether the game needs them, so the game still needs its fetch, and a save has the same effect on the disk space.
- **Test.** `tests/e2e/cases/components/adopted_expansion_deletes_file_of_game.py`.
