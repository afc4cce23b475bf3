# `commit` downgrades a copy of a version that the console once had (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** The console has had version 3, and has rolled back. It stages 2, and a copy of 3 then replaces the output. `commit` installs 2, and exits 0.
- **Cause.** `check_staged_output` takes a staged version for a rollback if its inherited names include the installed one. They include every version that the console has had.
- **Fix to try.** Store the table hash of the replaced version with the staged plan, and compare that.
- **Test.** `tests/e2e/cases/components/commit_downgrades_copy_after_rollback.py`, an expected failure.
