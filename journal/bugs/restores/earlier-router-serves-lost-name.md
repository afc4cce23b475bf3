# A router of 0.4.0 keeps serving a lost name

Found by an independent model tester. Test: the case `earlier_router_serves_lost_name`.

**Symptom.** It served the name from its cache while the origins denied it.

**Cause.** It forgets a record only for a later one of the same name.

**Fix.** A lost name gets a tombstone; see [the plan](../../recovery-plan.md).
