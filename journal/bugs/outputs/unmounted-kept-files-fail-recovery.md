# A recovery took an unmounted disk for an emptied output

Case `unmounted_kept_files_fail_recovery`, found by an independent model tester (review of the fixes). It was a regression.

**Symptom.** After a killed update of the program alone, `recover` exited 7 if the disk with all unchanged files was not mounted yet.

**Cause.** The [check for an emptied output](recovery-displaces-moved-directory.md) had been extended to outputs that still have the marker, and looked only at the files.

**Fix.** With the marker, the kept directories must be gone too. A mount point stays when its disk is absent.

**Cost.** A player who deletes every file but no directory, and keeps the marker, gets exit 0 from `recover`, as for any other deleted file.

**Tests.** The case.
