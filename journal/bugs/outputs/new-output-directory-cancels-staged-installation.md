# A staged first installation was dropped if its output appeared

`new_output_directory_cancels_staged_installation`, found by an independent model tester (updates). A launcher had restored the saves. `commit` exited
6, and then 4.

**Cause.** The rename of `root/` failed, and the rollback removed the log.

**Fix.** If the output is a directory when the commit starts, the plan becomes an update of it. Entries that are in the way are displaced.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/new_output_directory_cancels_staged_installation.py`.
