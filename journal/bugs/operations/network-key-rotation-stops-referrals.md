# A rotation of the network key stopped referrals

Case `network_key_rotation_stops_referrals`, found by an independent model tester (operator's tools).

**Symptom.** If an edge and its parent reloaded before the bootstrap router, that referred no console until the next renewal after 30 min.

**Cause.** An announcement kept the root of its arrival, and its verdict.

**Fix.** Announcements are checked against all roots that the node has had, and again after each new one.

**Cost.** None.

**Tests.** The case.
