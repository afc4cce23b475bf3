# A router without origins hides a rollback that the mirror has

Found by an independent model tester, on real processes. It is open.

**Symptom.** A router has cached a bad build, and loses its uplink. The studio rolls the channel back, unpublishes the build and updates the mirror. A console with both paths then replaces the good build by the bad one, and exits 0. It never asks the mirror. A `backup` router in place of the mirror prevents this. Such a router also hides a release that the mirror has: the fetch exits 5 after 1.5 s.

**Cause.** Before it commits an unconfirmed record, `FetchJob::poll_transfer` opens the other routers, but no mirror. `MirrorSet::poll` reads a mirror's record only after the routers have stalled for 3 s.

**Test.** The case `isolated_router_hides_rollback_on_mirror`, which is expected to fail, and passes with `CONTROL=1`.
