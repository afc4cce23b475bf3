# A failed site stayed announced after a restart of the core

Found by an independent model tester.

**Symptom.** A regional router failed with its edge router. That stayed announced for up to an hour, so `--overflow-limit` throttled its region's consoles.

**Cause.** A parent withdrew only the announcements that had arrived on the lost child's incoming face. A restarted parent has them from an origin.

**Fix.** An announcement [names its validator's node ID](../../announcement-damping.md#who-withdraws-the-routers-of-a-lost-validator), and every neighbor that is not downstream withdraws by that.

**Tests.** `AnnouncementTest.LostSiteIsWithdrawnAfterRestartsOfTheCore`, and `lost_region_stays_announced_after_core_restart`.
