# A failed first `commit` emptied an output that had appeared

`failed_commit_empties_restored_output`, found by an independent model tester (a review of the fixes). A restored file had the right bytes without its
executable bit. The commit kept it, rejected its mode and rolled back.

**Cause.** The first fix of [new-output-directory-cancels-staged-installation.md](new-output-directory-cancels-staged-installation.md) planned no
removals, so the rollback took every listed path for its own.

**Fix.** Each entry that is in the way gets a removal and a backup, as in any update. A directory at the path of a file, or a link at that of a
directory, refuses the commit.

**Cost.** Those entries are hashed.

**Test.** `tests/e2e/cases/outputs/failed_commit_empties_restored_output.py`.
