# Open: a cancelled rollback delta survives two interrupted unpublishes

An independent model tester (review of the fixes) found it. The case `interrupted_repeat_forgets_cancelled_rollback_delta` is an expected failure, and release `968c958` has the bug too.

**Symptom.** If an `unpublish` of a version under embargo and its repeat are both killed after their votes, a third run leaves the rollback delta until the unpublish of the base. It costs only disk space: the delta has bytes of the base, and its key needs the cancelled build.

**Cause.** [The tombstone identifies the deltas](repeated-unpublish-keeps-cancelled-rollback-delta.md), and the repeat replaces it with one that has the present time.

| Option | Why it was not built |
|---|---|
| A repeat keeps the timestamp | It cannot tell that tombstone from others. The new timestamp cancels a running publish under embargo, and orders the records of a channel |
| A repeat removes the deltas before its vote | Each repeated withdrawal would first wait for a listing, which can take its whole timeout |
