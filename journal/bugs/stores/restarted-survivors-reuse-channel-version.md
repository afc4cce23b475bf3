# Survivors that restart twice reuse channel versions

Case `restarted_survivors_reuse_channel_version`, found by an independent model tester (a check of the fixes of stores).

**Symptom.** After the loss of three of five disks, each survivor was restarted with the count 2, and once more before it had caught up. Channel versions went back.

**Cause.** The lower count was stored at the start, and the previous one, which decides on an epoch, was only in memory.

**Fix.** The store keeps the previous counts until the origin has caught up, so each start before that sees the change. A new field would have changed the store's format.

**Cost.** None.

**Tests.** The case.
