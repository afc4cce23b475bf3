# `prefetch` counted arrivals

Case `prefetch_reports_cold_router_as_warm`, found by an independent model tester (operator's tools).

**Symptom.** In a cache that holds one release, with the previous one in it, `prefetch --all` exited 0 with a third of the new release cached.
Repeating it reached 45%.

**Cause.** The job counted a generation when it arrived. Prefetched generations have no hits, so they were evicted before the idle old version.

**Fix.** While a job exists, the largest tier evicts its generations last. The job ends only after it has compared its list with the cache, and
otherwise makes another pass. A pass that gains nothing ends it as too large, so a full disk or two competing jobs give an error instead of endless
downloads. Each survey compares a complete job again.

Rejected, by calculation: a higher priority in the sample of 32 candidates. When 2% of the entries are old, half of the samples have none. Protection
by content ID was rejected too: a version's base is the old version, and its unused generations must go.

**Cost.** Consoles that still fetch the old version miss more during the prefetch of a cache that cannot hold both.

**Tests.** The case.
