# A fetch exited 0 after a write error that another process had received

`syncfs_misses_write_error`, found by an independent model tester (updates). With more than 256 changed files and sectors that refuse writes, a second
fetch on the volume exited 6. The first exited 0, and its file was wrong after a remount.

**Cause.** `syncfs` reports an error that has been seen only to descriptors that are older than the error. The fetch opened its descriptor last, and
read the files back from the page cache.

**Fix.** After `syncfs`, `sync_file_range` collects the own error of each file, without another flush of the device. A directory fetch then drops its
staged files from the page cache before it reads them back, so the check no longer depends on any error report. A single file has one descriptor from
its first write on; a resumed one is dropped from the cache before its scan.

- An older descriptor for `syncfs` was not used. It does not cover a resumed fetch, and it fails a fetch for any other program's error.
- The check of each file alone is not enough: another program's `fsync` of that file consumes the error too.
- The first version dropped a file's pages as soon as any sync failed. With the new periodic sync, that ended the download at the next read of a partly written piece. The error of a periodic sync is now kept until the end, so that the next fetch needs only the lost pieces.

**Cost.** The staged bytes of a directory are read from the disk once, after the sync instead of beside it. First installations on real processes, on
a loaded virtual machine with ext4, 3 alternating runs with all durability fixes: 10,000 files of 4 kB took 1.78 to 2.14 s instead of 1.14 to 2.00 s,
and 4 files of 100 MB 1.11 to 2.39 s instead of 1.37 to 4.16 s. A hard disk was not measured.

**Test.** `tests/e2e/cases/outputs/syncfs_misses_write_error.py`, and `DurabilityTest.UnreportedWriteErrorIsNotInstalled`.
