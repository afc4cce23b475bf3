# Commit reports rolled back game as success

- **Found by** an independent model tester.
- **Symptom.** `commit` rolled an interrupted update of the game back, installed the expansion, and exited 0.
- **Cause.** The rollback was reported as "nothing is staged", which was ignored beside other staged versions.
- **Fix.** A rollback is an error, and the version stays staged. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_reports_rolled_back_game_as_success.py`.
