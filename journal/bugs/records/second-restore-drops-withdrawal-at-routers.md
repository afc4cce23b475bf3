# Routers dropped a withdrawal after a second restore

Case `second_restore_drops_withdrawal_at_routers`, found by an independent model tester (a check of a fix).

**Symptom.** After a second restore within an hour, from a backup taken between the two, a router discarded an unpublish and a postponement that only it had. Both builds became public.

**Cause.** The [first rule against lost records](second-restore-revives-lost-schedule.md) took a slot from the hour of the restore as proof of a later vote. The backup can have such a slot from the first restore.

**Fix.** An origin does not apply the rule to a manifest of the backup with which it has started. A router offers each record to the origins when it drops it.

That was at first known only in the run after the restore, so a restart of all origins lost the changes again, as a tester saw. The origin therefore [stores a mark](fast-clock-revives-lost-schedule.md) for each such
manifest. The case includes that restart.

**Cost.** None.

**Tests.** The case.
