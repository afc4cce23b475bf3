# Kept files were empty after exit 0 and a power loss

`kept_files_are_not_durable`, found by an independent model tester (updates). The installation had been copied just before the fetch. ext4, XFS and
Btrfs all lost the files that the update kept.

**Cause.** Only staged files were synced.

**Fix.** A commit first syncs every kept entry, the output and its parent, also if nothing changes. `commit` syncs the staged files again, because
they can have been copied too. After a failure, the files leave the page cache, so that the next fetch sees the disk.

**Cost.** One sync for each kept entry, or one `syncfs` above 256 entries on a local Linux file system.

**Test.** `tests/e2e/cases/outputs/kept_files_are_not_durable.py`, and `DurabilityTest.KeptFilesSurviveAPowerLoss`.
