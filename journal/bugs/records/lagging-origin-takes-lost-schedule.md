# A lagging origin took a lost schedule

Case `lagging_origin_takes_lost_schedule`, found by a model developer, by reading.

**Symptom.** After two restores within an hour, an origin that had missed a postponement reached a router before the other origins. It took the router's lost release time, and spread it.
So did an origin with an empty disk, and one that was restored alone.

**Cause.** The origin judged the router's record against its own, which need not be the newest.

**Fix.** It keeps a release time from after any restore in memory until it has caught up or read the logs of a read quorum. The slot shows such a record even to an empty store, because it exceeds the
hours from 2026 to the publish.

A restored origin that waits for the others still takes the record once its own release time has passed. Otherwise the others could catch up first, and release the name without the postponement that only the router has.

**Cost.** An origin without a read quorum shows the earlier release time. It makes no scheduled release anyway.

**Limit.** The unpublish of a name under embargo waits in the same way, but [not that of a public one](lagging-origin-takes-lost-unpublish.md).

**Tests.** The case, and `LostRecordTest`.
