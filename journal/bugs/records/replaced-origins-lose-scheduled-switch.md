# Replacing origins lost a scheduled switch

Case: `replaced_origins_lose_scheduled_switch`. The manual had it as a limit, and an independent model tester (operator) reproduced it.

**Symptom.** After each disk was replaced in turn, the channel stayed on its old target at the release.

**Cause.** Only the origins that the command named stored the switch. It cannot be in their logs, because routers copy those.

**Fix.** Each holder sends the switch to every run of every reachable origin until that confirms it, and confirms to the publisher after those copies, or after 2 s.
The request is a Commit with round 0. A new request type was rejected: origins are upgraded before routers, and a released router drops a query that it cannot parse.

**Cost.** One query per switch, pair of origins and restart. An origin of an earlier release counts it as `routing_invalid_message` three times per second until its upgrade.

**Tests.** The case and `ScheduledSwitchTest`.
