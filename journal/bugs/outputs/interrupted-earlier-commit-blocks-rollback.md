# The files of an earlier release's interrupted commit blocked a rollback

Case `interrupted_earlier_commit_blocks_rollback`, found by an independent model tester (review of the fixes).

**Symptom.** `3e2d03f` was killed after it had replaced a file with a directory. The fetch of the previous version exited 6, and took the published file in that
directory for the player's.

**Cause.** The plan refused the directory before [the leftovers](interrupted-earlier-commit-keeps-files.md) were added to it.

**Fix.** They are added first.

**Cost.** None. A leftover file still stays at the path of a recorded directory that the new version lacks, or if another product is fetched first.

**Tests.** The case.
