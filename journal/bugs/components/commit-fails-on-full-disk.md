# Commit fails on full disk

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** `commit` exited 6 if the disk had filled since the staging. It was a regression of the separate log.
- **Cause.** The log needs blocks before any old file is freed, where 0.5.0 only renamed the staged plan.
- **Fix.** The commit first removes the copy of the staged plan, which has about the log's size.
- **Test.** `tests/e2e/cases/components/commit_fails_on_full_disk.py`.
