# A cancelled rollback delta survived two interrupted unpublishes

An independent model tester (review of the fixes) found it. The case is `interrupted_repeat_forgets_cancelled_rollback_delta`, and release `968c958` has the bug too.

**Symptom.** If an `unpublish` of a version under embargo and its repeat were both killed after their votes, a third run left the rollback delta until the unpublish of the base. That cost only disk space: the delta has bytes of the base, and its key needs the cancelled build.

**Cause.** [The tombstone identifies the deltas](repeated-unpublish-keeps-cancelled-rollback-delta.md), and the repeat replaces it with one that has the present time.

| Option | Result |
|---|---|
| A repeat keeps the timestamp | The new timestamp cancels a running publish under embargo. Rejected |
| A repeat adds a fixed step to the timestamp | It cannot tell that tombstone from a channel's, whose timestamp `channel history` prints. Rejected |
| A repeat uses the present time with the low 20 bits of the old one | Those bits match the delta of an unrelated, released version with a probability of 3 in a million each. Rejected |
| **A repeat removes the deltas before its vote** | It was first rejected because a listing can take the whole `--timeout`. A timeout of 5 s bounds that |

**Fix.** If the first proposal of an `unpublish` would replace the tombstone of a content, the command stops, removes the deltas that the tombstone identifies, and votes then. That includes a tombstone whose vote it has just completed.
The check was first in `check_channels`, which misses that one. The unpublish of a published name sends nothing more than before.

**Cost.** A repeated `unpublish` has one more listing and one more prepare phase: 2.6 s instead of 1.5 s at a round trip of 100 ms (one run each on real processes). If the listing fails within 5 s, or the tombstone is not yet on a majority, the command votes all the same and removes the deltas afterwards, as before.

**Test.** The case.
