# A killed publish kept the content of an unpublished name

An independent model tester (operator) saw it once after a restore, and named the probable cause. A model developer reproduced it with random sequences of killed commands. Release `968c958` has the bug too.
It has no case; its name would be `killed_publish_keeps_unpublished_content`.

**Symptom.** A `publish` was killed and repeated, and the name was unpublished within 2 s of the kill. The command exited 0, but all bytes stayed on the origins' disks until a `purge`. They were not served.
The upload of a running publish also outlived an `unpublish` of its name if the publisher then failed or was killed.

**Cause.** A publisher reserves its upload until it has been silent for 2 s. The change of the name skipped the reserved upload, and nothing looked at it again.

| Option | Result |
|---|---|
| The commit of the repeat ends the reservations of equal content | It misses the publish that never commits. Rejected |
| Remove the upload after those 2 s | A publisher that is only paused would fail, although it continues today. Rejected |
| Remove it after any later record | A fence or a retracted vote repeats the current record, and the publish could no longer resume. Rejected |
| **Remove it when its session ends, if the name has had a real change since its admission** | It selects the upload as `purge` does, so a vote or another session still protects it |

**Fix.** A session remembers the timestamp of the name's current record. On real processes, the content was gone 11 s after the kill.

**Cost.** A publish that overlaps an `unpublish` of its name, and then fails, uploads everything again. If the origin itself restarts before the session ends, the upload stays until a `purge` or the next change of the name.

**Tests.** `SupersededUploadTest`.
