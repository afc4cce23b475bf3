# Open: a lookup accepts the answer of an isolated router

Case `isolated_restart_during_scan_skips_rollback_delta`, found by an independent model tester (review of the fixes).

**Symptom.** If the first router of a path restarts without its uplink while a console scans its files, a rollback downloads 61 MB instead of 66 kB.
The bytes are right.

**Cause.** The router responds, so the path does not fail over, and its empty answer ends the lookup of the delta.

**Fix.** Open. Waiting for other routers after an unconfirmed answer would delay each lookup by up to 5 s in an outage of the origins, and an update
can need several.

**Cost.** None.

**Tests.** The case, which is expected to fail.
