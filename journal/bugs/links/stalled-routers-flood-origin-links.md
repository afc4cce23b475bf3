# Each stall of a router flooded the network

Found by an independent model tester.

**Symptom.** Without any fetch, stalls of 60 edge routers put 39 to 48 kB/s on each link of the origins. With 600 routers on 6 cores, the flood caused further stalls, and did not end.

**Cause.** Half a second of silence withdrew a router, and all that it had validated. Each confirmed claim reset the router's backoff, so it could announce itself once per second.

**Fix.** [A timeout for the loss, and a rate limit for announcements](../../announcement-damping.md). The case now has 1.0 kB/s (real processes, one run).

**Tests.** `AnnouncementTest.ShortStallsOfAnyTierSendNoAnnouncement`, `RouterWithLongStallsAnnouncesItselfTwicePerMinute`, and `stalled_routers_flood_origin_links`.
