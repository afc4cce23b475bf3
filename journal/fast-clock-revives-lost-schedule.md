# Open: a lost schedule can still undo a postponement after two restores

Case `fast_clock_revives_lost_schedule`, found by an independent model tester (review of the fixes).

**Symptom.** All origins are restored twice within an hour, and a postponement is confirmed. A router then returns a lost release time, which wins if
one clock is 60 s ahead and another origin has restarted. In the case `moved_store_revives_lost_schedule`, it wins after one store was copied to
another disk. `968c958` fails both.

**Cause.** [The fix for two restores](second-restore-revives-lost-schedule.md) asks whether the current record is from the backup. It compares the
time of the record's file with an epoch from the fastest clock, and takes each record of a copied store for one from the backup.

**Fix.** Open; no attempt was built. Untried: an epoch that rises with every restore instead of with the hour, so that the sequence numbers alone
decide.

**Cost.** None.

**Tests.** The two cases, which are expected to fail.
