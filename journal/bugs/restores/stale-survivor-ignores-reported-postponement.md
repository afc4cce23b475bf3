# One stale intact store overrules a reported postponement

Found by an independent model tester. Test: the case `stale_survivor_ignores_reported_postponement`.

**Symptom.** The origins released a postponed build at once, and served a withdrawn one.

**Cause.** Any intact store let them skip to a new epoch, whatever the routers reported.

**Fix.** They survey the routers first, and enter `recovering` if a trusted report outnumbers the stores; see [Reports are state](../../durable-reports.md).
