# `verify` rejected an intact installation on read-only exFAT

`verify_rejects_unwritable_exfat`, found by an independent model tester (updates). Every file had the "wrong mode".

**Cause.** A volume that could not be probed counted as one with modes.

**Fix.** The type of the file system decides then: FAT, exFAT, NTFS and FUSE on a block device have no modes, and neither has Windows.

**Cost.** A wrong bit goes unreported on a read-only FUSE block device that does store modes.

**Test.** `tests/e2e/cases/outputs/verify_rejects_unwritable_exfat.py`.
