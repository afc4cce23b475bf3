# One isolated router made a fetch abandon its delta

Case `isolated_router_makes_fetch_abandon_delta`, found by an independent model tester (clients and routers under faults).

**Symptom.** With one router cut off from the origins and the other behind a saturated uplink, a rollback downloaded whole files.

**Cause.** A delta was given up after 2 s without a slice if any router had rejected it.

**Fix.** While a router that reaches the origins has the request and has not rejected it, the fetch waits for half of its timeout.

**Cost.** If that router never delivers, the frames start later.

**Tests.** The case.
