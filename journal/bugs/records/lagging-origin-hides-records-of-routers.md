# A lagging origin keeps a restarted router from the records of its neighbors and its disk

Case: `lagging_origin_hides_records_of_routers`, found by an independent model tester. It is open.

**Symptom.** The only running origin was down during a rollback, and cannot catch up. An edge router that was down too serves the withdrawn version from its disk cache, also through the channel,
although its parent knows the withdrawal. The hotfix exits 3, although the parent has cached it. With that origin down as well, the edge serves the hotfix, and not the withdrawn version.
An edge that has seen the rollback and only restarts exits 3 for the channel and the hotfix, as it does beside a lone origin with an empty disk.

**Cause.** `RecordExchange::poll` copies no records while any origin is reachable, even without a read quorum. `RoutingAgent::has_exhausted_record_sources` lets the router read its stored records only
if no origin is reachable, or beside one that has caught up.

**Test.** The case is an expected failure.
