# A lookup timed out during a pause

Case `pause_abandons_delta`, found by an independent model tester (libraries).

**Symptom.** A pause of over 5 s during the search for deltas turned a rollback of 0.2 MB into a download of 20.4 MB.

**Cause.** The lookup was polled while all faces were closed, and its timeout meant "no record". The shorter timeout that follows also stayed for all
later fetches of a pooled connection.

**Fix.** A paused fetch polls neither the lookup nor the resolver, and the resume restarts both. The shorter timeout ends with the fetch.

**Cost.** None.

**Tests.** The case, and `InterruptedFetchTest.PauseStopsTheTimeoutOfALookup`.
