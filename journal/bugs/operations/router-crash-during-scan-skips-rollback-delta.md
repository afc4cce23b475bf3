# The lookup of a rollback delta never failed over

Case `router_crash_during_scan_skips_rollback_delta`, found by an independent model tester (clients and routers under faults).

**Symptom.** If the first router crashed while a console scanned its files, a rollback took 7.7 s and 61 MB instead of 1 s and 64 kB.

**Cause.** A running lookup counted as idle, and an idle path opens no other router. After 5 s, no answer meant no delta.

**Fix.** A lookup is idle only while some router responds. It keeps its timeout: a complete fetch must still end without any router.

**Cost.** A console whose only router is away for more than 5 s still downloads whole frames.

**Tests.** The case, and `InterruptedFetchTest.LookupFailsOverToTheNextRouter`.
