# A damaged commit log left the files of the new version

`damaged_commit_log_keeps_new_files`, found by an independent model tester (clients and connectors). The repairing fetch of the old version exited 0
and kept a plug-in.

**Cause.** Only the log listed those files.

**Fix.** `commit-copy` replaces a damaged log. It is removed before each write of the log, so it is never that of another plan.

**Cost.** A second write of the log in each commit.

**Test.** `tests/e2e/cases/outputs/damaged_commit_log_keeps_new_files.py`.
