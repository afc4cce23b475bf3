# A partial cache of a router without origins interrupts the mirror

Found by an independent model tester, on real processes. It is open.

**Symptom.** The origins are down, and the router has cached 30% of a file of 200 MB. The fetch takes 24 s, against 8.5 s with an empty cache and 5.5 s from the mirror alone. Beside a router that corrupts every slice, 30 MB took 20 s instead of 1.5 s.

**Cause.** Any innovative slice ends all requests of the mirror, and `MirrorSet::update_router_state` then waits for another stall of 3 s.

**Test.** The case `isolated_router_interrupts_mirror`, which is expected to fail, and passes with `CONTROL=1`.
