# Waiting consoles stayed on a draining router

Case `drain_keeps_waiting_consoles`, found by an independent model tester (operator's tools).

**Symptom.** `fetch --wait` and `channel wait` never moved to the next router in their list.

**Cause.** An idle path moved only on a redirect, which needs discovery, and the probe cycle runs only during a transfer.

**Fix.** An idle path on a draining router connects to another one, and closes the first once the new session has lasted a second without a drain.

**Cost.** None.

**Tests.** The case.
