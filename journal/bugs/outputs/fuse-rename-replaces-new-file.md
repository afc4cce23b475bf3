# A rename on FUSE replaced a user's new file

`fuse_rename_replaces_new_file`, found by an independent model tester (updates). ntfs-3g refuses `RENAME_NOREPLACE`, and the file appeared between the
check and the rename. The manual listed that as a limit.

**Cause.** The fallback was not atomic.

**Fix.** A move into the output uses `link` and `unlink` there. A move out of the output keeps its rename, because an `unlink` could hit a file that
the user has just saved. The recovery accepts a file with both names.

**Cost.** One more call for each file on such file systems. exFAT over FUSE has neither operation, so its
[window remains](exfat-rename-replaces-new-file.md).

**Test.** `tests/e2e/cases/outputs/fuse_rename_replaces_new_file.py`, and `test_commit_on_a_windows_file_system_is_recovered_after_each_rename`, which
also kills each `unlink`. `exfat_rename_replaces_new_file` is expected to fail.
