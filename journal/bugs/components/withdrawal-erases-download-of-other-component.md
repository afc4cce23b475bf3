# Withdrawal erases download of other component

- **Found by** an independent model tester.
- **Symptom.** A fetch that found a staged pack withdrawn erased the unfinished download of the game.
- **Cause.** The removal swept all temporary entries.
- **Fix.** It names its versions, and keeps the files that a partial download lists. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/withdrawal_erases_download_of_other_component.py`.
