# Routers dropped a withdrawal after a second restore

Case `second_restore_drops_withdrawal_at_routers`, found by an independent model tester (a check of a fix).

**Symptom.** After a second restore within an hour, from a backup taken between the two, a router discarded an unpublish and a postponement that only it had. Both builds became public.

**Cause.** The [first rule against lost records](second-restore-revives-lost-schedule.md) took a slot from the hour of the restore as proof of a later vote. The backup can have such a slot from the first restore.

**Fix.** An origin does not apply the rule to a manifest of the backup with which it has started. A router offers each record to the origins when it drops it.

That was at first known only in the run after the restore, so a restart of all origins lost the changes again, as a tester saw. A later run now takes a record whose file is older than the restore
for one of the backup. The case includes that restart.

**Limit.** After such a restart, the changes stay lost if every origin has rewritten the record since the restore, or its file has a time from the last 7 s before it.

**Cost.** None.

**Tests.** The case.
