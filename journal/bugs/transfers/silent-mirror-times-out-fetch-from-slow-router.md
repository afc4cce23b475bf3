# A silent mirror makes a fetch from a slow router time out

Found by an independent model tester, on real processes. It is open.

**Symptom.** A router needs 14 s for a generation over its uplink, and completes the fetch in 16 s. Beside a mirror that never responds, the fetch exits 3 after 60 s, with the router "connected". With an uplink of 0.4 Mbit/s, 520 kB took 53 s instead of 13 s.

**Cause.** `MirrorSet::start_requests` lets a mirror without requests take any generation, also after it has failed. Each attempt thus cancels the Interest at the router, which gets at most the mirror's backoff of 8 s to answer the next one.

**Test.** The case `silent_mirror_times_out_fetch_from_slow_router`, which is expected to fail, and passes with `CONTROL=1`.
