# A regression: `prefetch` no longer read the disk

Case `prefetch_skips_damaged_disk_generations`, found by an independent model tester (review of the fixes).

**Symptom.** It exited 0 with damaged generations in the disk tier, and the router failed in an outage of the origins.

**Cause.** The [new first pass](prefetch-reports-cold-router-as-warm.md) skipped whatever the index listed. Reading it had been the only verification.

**Fix.** The first pass requests every generation again. Only later passes go by the index.

**Cost.** None.

**Tests.** The case.
