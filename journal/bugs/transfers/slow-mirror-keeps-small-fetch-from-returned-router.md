# A small fetch stays on a slow mirror after its router has returned

Found by an independent model tester, on real processes. It is open.

**Symptom.** After a router's pause of 2 s, a fetch of 2 MB takes 40 s from a mirror of 50 kB/s. Without the mirror, it takes 2 s.

**Cause.** Only a router's slices end the use of the mirror (`MirrorSet::update_router_state`). With at most 8 generations left, `MirrorSet::start_requests` takes all of them, so the router has no request to answer.

**Test.** The case `slow_mirror_keeps_small_fetch_from_returned_router`, which is expected to fail, and passes with `CONTROL=1`.
