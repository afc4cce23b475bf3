# Open: a third restore revives a lost schedule

Case `third_restore_revives_lost_schedule`, found by a model developer, by reading.

**Symptom.** All origins are restored three times within an hour. A router that was paused since before the second restore returns its release time, which replaces a postponement that the last backup has.

**Cause.** The postponement is [marked as a record of the backup](fast-clock-revives-lost-schedule.md), so its successors may return. The lost record looks like one: it has the same epoch and a later slot.

**Fix.** None. The stores and the router's record are the same as in `second_restore_drops_withdrawal_at_routers`, where the origins must take the record. Only a record that names its predecessor or the
restore that it follows would differ. That changes the signed format, which released consoles verify.

**Cost.** None.

**Tests.** The case, which is expected to fail.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
