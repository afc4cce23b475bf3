# `chown -R` makes intact stores look restored

Found by an independent model tester. Tests: the cases `changed_owner_blocks_scheduled_release` and `hard_link_backup_looks_intact`.

**Symptom.** After a new owner, new labels or `cp -al`, a restart of all origins left them `recovering`, and a scheduled release was not made.

**Cause.** The change times were the only evidence that the marker and the records are the origin's own.

**Fix.** If they differ, the store is still intact when the marker's birth time equals the recorded time, and the records match a digest of their names and modification times in the marker's name.

| Option | Result |
|---|---|
| Renew the marker while the origin runs | Misses an entry point that changes the owner before the start |
| A digest of the records' bytes | Needs a second read of every record at the start, or a read before each write |
| Birth times of the records instead of a digest | Cannot tell a record that was put back in place from one that an earlier restore has copied |

Relaxing the change time opened a hole: a backup of hard links keeps the inode and its birth time. The origin therefore gives a marker that has a second link the size 1 when it removes it, and refuses a marker that is older than its directory.

**Cost.** Six more `stat` calls per record write. Without birth times, or after a crash between a record and its marker, a changed owner still makes the store look restored.
