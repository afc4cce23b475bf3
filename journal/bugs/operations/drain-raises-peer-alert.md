# A command's session raised the alert for a lost peer

Case `drain_raises_peer_alert`, found by an independent model tester (operator's tools).

**Symptom.** One scrape during a drain or publish made `RankcastPeerUnreachable` true for an hour.

**Cause.** `rankcast_routing_neighbors` counted publishers, and the alert compares it with its maximum.

**Fix.** The gauge counts routers and origins.

**Cost.** None.

**Tests.** The case.
