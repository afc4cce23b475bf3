# A fetch before a disk was mounted destroyed the commit log

`unattached_disk_breaks_recovery`, found by an independent model tester (updates). With the disk back, `recover` exited 7, or the backups stayed
hidden.

**Cause.** A missing link target counted as destroyed backups, and a sweep that had skipped the directory removed its entry from the list.

**Fix.** A recovery exits 6 and changes nothing while a moved directory is a link without a target. The list stays while one of its directories is
behind such a link.

**Cost.** No recovery runs until the disk is back or the link is removed. The same
holds for an empty mount point in which the plan has staged files (`unmounted_directory_breaks_recovery`).

**Test.** `tests/e2e/cases/outputs/unattached_disk_breaks_recovery.py`.
