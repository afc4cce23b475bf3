# A commit dropped a withdrawal

Case `waiting_preload_misses_withdrawal`, found by an independent model tester (clients and libraries).

**Symptom.** `fetch --preload --wait` exited 3 at its timeout if its version was unpublished during the last sync.

**Cause.** The resolver's error was dropped during the commit.

**Fix.** That of [preload-loses-cancellation.md](preload-loses-cancellation.md).

**Cost.** None.

**Tests.** The case, and `InterruptedFetchTest`.
