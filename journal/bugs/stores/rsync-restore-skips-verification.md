# A restore with `rsync` skipped the verification

Case `rsync_restore_skips_verification`, found by an independent model tester (operator).

**Symptom.** After `rsync -a --delete` of a live backup over the store, the origin was ready with a copy that had holes. Replacing the other disk lost the name.

**Cause.** Only a store with copied markers was verified. If no record has changed since the backup, `rsync` skips the markers, and still puts the backup's older content file back.

**Fix.** A content file whose change time is after the last marker, and whose modification time is before it, has been put back. The store is then verified like any restored one. It keeps its fingerprint, because its records are current.
A tool that does not preserve times rewrites the markers too.

**Rejected option.** The change time alone would verify the whole store after every restart that interrupts an upload or follows a repair.

**Cost.** One `stat` per content file at each start.

**Tests.** The case.
