# Commit stores wrong overridden copy

- **Found by** an independent model tester.
- **Symptom.** `commit` exited 0 after it had stored a pack's bytes as the game's overridden file.
- **Cause.** The stored plan kept a file whose stored copy was gone, and the overlay copied the path unchecked.
- **Fix.** The new plan needs that file, which is not staged, so `commit` exits 6. See [staged-versions.md](../../staged-versions.md).
- **Test.** `tests/e2e/cases/components/commit_stores_wrong_overridden_copy.py`.
