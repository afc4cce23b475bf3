# Kept files were empty after exit 0 and a power loss

`kept_files_are_not_durable`, found by an independent model tester (updates). The installation had been copied just before the fetch. ext4, XFS and
Btrfs all lost the files that the update kept.

**Cause.** Only staged files were synced.

**Fix.** A commit first syncs every kept entry, the output and its parent, also if nothing changes. `commit` syncs the staged files again, because
they can have been copied too. After a failure, the files leave the page cache, so that the next fetch sees the disk.

**Cost.** One sync for each kept entry, or one `syncfs` above 256 entries on a local Linux file system. A fetch that keeps 10,000 clean files took
0.29 to 0.37 s instead of 0.19 to 0.22 s (real processes, ext4, a loaded virtual machine, 3 alternating runs).

**Test.** `tests/e2e/cases/outputs/kept_files_are_not_durable.py`, and `DurabilityTest.KeptFilesSurviveAPowerLoss`.
