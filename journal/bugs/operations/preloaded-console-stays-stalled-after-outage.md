# A preloaded console stayed stalled after an outage

Case `preloaded_console_stays_stalled_after_outage`, found by an independent model tester (clients and routers under faults).

**Symptom.** After an outage of 3 s, a `fetch --preload --wait` kept its backup path open until the release, and replaced three sessions every 3 s.

**Cause.** A regression of the failover during that wait. Without Data, a stall ended only on a path that had never delivered any. That stood in for
"the fetch waits for a record", which is wrong after a preload.

**Fix.** The fetch tells its paths that it waits. A router that reaches the origins then ends a stall.

**Cost.** None. An idle path still never finishes its race, so after an outage a waiting console keeps sessions with up to four routers.

**Tests.** The case.
