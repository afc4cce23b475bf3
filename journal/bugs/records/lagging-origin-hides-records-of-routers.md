# A lagging origin keeps a restarted router from the records of its neighbors and its disk

Case: `lagging_origin_hides_records_of_routers`, found by an independent model tester.

**Symptom.** The only running origin was down during a rollback, and cannot catch up. An edge router that was down too serves the withdrawn version from its disk cache, also through the channel,
although its parent knows the withdrawal. The hotfix exits 3, although the parent has cached it. With that origin down as well, the edge serves the hotfix, and not the withdrawn version.
An edge that has seen the rollback and only restarts exits 3 for the channel and the hotfix, as it does beside a lone origin with an empty disk.

**Cause.** `RecordExchange::poll` copied no records while any origin was reachable, even without a read quorum. `RoutingAgent::has_exhausted_record_sources` let the router read its stored records only
if no origin was reachable, or beside one that had caught up.

**Fix.** The exchange runs whenever the logs of the reachable origins are loaded and are no read quorum, and the stored records follow it. That removes the second rule of `has_exhausted_record_sources`.
A summary hashes the whole catalog, so beside an origin, which may be catching up, it is computed at most once per second.

Two rules keep a neighbor from returning a record that a recovery has discarded:

- A router that has had a read quorum copies nothing while it reaches a current origin.
- Any other router skips the records from before the latest epoch in the log of a current origin.

What routers copy while no origin is current, `OrphanedRecords` drops after the recovery.

**Limits.** One origin cannot show whether it has missed a record or a recovery has discarded it. So a router that was cut off, but not restarted, ignores its neighbors beside a lagging origin that is still current.
If a current origin has no record of the new epoch, a restarted router can copy a discarded record, and serves it unconfirmed until a read quorum answers.

**Test.** The case, and `MinorityRecordExchangeTest` in virtual time. Its first test fails without the fix, and the others guard against discarded records.
