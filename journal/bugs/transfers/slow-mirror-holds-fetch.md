# A slow mirror held a fetch beside an idle one

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** With one mirror at 3 kB/s per connection and one without a limit, a fetch of 20 MB had not ended after 25 s. The second alone needs under
1 s.

**Cause.** A request stayed with its mirror for as long as it had 1 kB/s, which is over 4 minutes per generation.

**Fix.** An idle mirror takes one request whose generation has taken 2 s, and 4 times as long as its own last one. The aborted time counts as the slow
mirror's measurement, so two mirrors behind one slow link cannot exchange a request forever. Moving all requests at once was rejected: on a slow link,
a mirror without a measurement would discard the partial generations of all 8 connections.

**Cost.** The partial generation of a moved request is downloaded again.

**Tests.** `MirrorSetTest.MovesTheRequestsOfASlowMirrorToAnIdleOne` and `TwoSlowMirrorsDoNotCancelEachOtherForever`, both simulated.
