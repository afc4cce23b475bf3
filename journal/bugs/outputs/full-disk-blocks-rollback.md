# A rollback failed on a full disk

`full_disk_blocks_rollback`, found by an independent model tester (updates). The commit had removed the old directories, and had no space to create
them again. `recover` and `discard` exited 6.

**Cause.** The rollback kept the files of the new version.

**Fix.** A rollback that fails for lack of space deletes the staged files, and the installed ones that have the new bytes, and runs again.

Keeping the old directories until the last phase would not cover a directory that a file replaces, or the growth of the staging directory.

**Cost.** That version must be downloaded again.

**Test.** `tests/e2e/cases/outputs/full_disk_blocks_rollback.py`, and `DurabilityTest.RollbackOnAFullDiskFreesTheStagedFiles`.
