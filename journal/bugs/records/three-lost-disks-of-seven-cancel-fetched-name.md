# With seven origins, three lost disks cancel a name that a console has fetched

Case: `three_lost_disks_of_seven_cancel_fetched_name`. It was open, and is what remains of [an earlier bug](fetched-minority-record-is-cancelled.md). We reproduced it on real processes.

**Symptom.** A publish is killed during its Commit, while a partition separates its two holders and one further origin from the other four. A console fetches the name there, with `confirmed_by_origins` false.
All three disks are then lost, and the next publish gives the name other bytes. The first publish was never acknowledged.

**Cause.** The holders serve a content once one other origin has its record. Those three are a majority of up to five origins, but a minority of six or more.

**Attempt.** We made the Commit wait for enough other origins to form a majority with the holders, before it reaches them. The case still failed in 2 of 2 runs. Origins also copy records from
each other's logs, so the holders do not depend on the Commit. We did not keep it.

A fix needs one of the options that the earlier entry rejects: a holder that serves only what it has seen on a majority, or no cancellation at all.

**Fixed later**, with [the explicit recovery](../../explicit-recovery.md).
