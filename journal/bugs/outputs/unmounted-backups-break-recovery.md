# A recovery ignored an unmounted disk that held only backups

Case `unmounted_backups_break_recovery`, found by an independent model tester (clients and connectors).

**Symptom.** If the update only deleted files from a mount point, `recover` exited 7 before the disk was mounted, and the next fetch wrote below the
mount point.

**Cause.** `check_attached_volumes()` looked only at the locations of new files.

**Fix.** It also checks those of removed files. After the commit point, their backups are deleted, so an empty or missing directory is normal then,
and counts only if it has lost the traits for which it was chosen.

**Cost.** None.

**Tests.** The case.
