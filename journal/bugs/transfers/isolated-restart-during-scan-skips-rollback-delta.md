# A lookup accepted the answer of an isolated router

Case `isolated_restart_during_scan_skips_rollback_delta`, found by an independent model tester (review of the fixes).

**Symptom.** If the first router of a path restarted without its uplink while a console scanned its files, a rollback downloaded 62 MB instead of 72 kB.
The bytes were right.

**Cause.** The router responds, so the path did not fail over, and its empty answer ended the lookup of the delta.

**Fix.** If every answer says that its router has no route to an origin, the fetch opens all routers and backup paths, and repeats the lookup. If that finds only
such routers too, later lookups are not repeated until one has another answer. Waiting after each unconfirmed answer was rejected: it would delay every
lookup by up to 5 s in an outage of the origins, and an update can need several.

**Cost.** In an outage of the origins, one lookup of a fetch is repeated, and waits up to 2 s for a router that does not respond.

**Tests.** The case, and `InterruptedFetchTest.LookupAsksTheNextRouterAfterAnIsolatedOne`.
