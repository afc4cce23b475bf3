# A `channel set` to the same target does not cancel the restored switch

Found by an independent model tester. Test: the case `recovery_revives_switch_cancelled_by_same_target`.

**Symptom.** The release moved the channel although a router reported the cancellation.

**Cause.** A repeated `--at-release` wrote the same kind of record, so the planner had to guess.

**Fix.** That repeat now sends the pending switch again, and writes no record.
