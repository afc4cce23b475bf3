# A moved store revived a lost schedule

Case `moved_store_revives_lost_schedule`, found by an independent model tester (review of the fixes).

**Symptom.** After two restores within an hour and a confirmed postponement, one store was copied to another disk. Its origin took a router's lost release time, and spread it. `968c958` fails too.

**Cause.** Every record of a copied store counted as one from the backup of all origins.

**Fix.** That of [fast-clock-revives-lost-schedule.md](fast-clock-revives-lost-schedule.md). A moved store finds the other stores that it knew, so it marks nothing.

**Cost.** See there.

**Tests.** The case, and `LostRecordTest`, which moves every store in turn.
