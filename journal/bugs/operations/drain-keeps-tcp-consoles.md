# Consoles over TCP stayed on a draining router

Case `drain_keeps_tcp_consoles`, found by an independent model tester (operator's tools).

**Symptom.** 4 of 10 consoles without UDP stayed for the whole 60 s, although their list had a healthy router.

**Cause.** After the first cycle, a path on a full link probed only UDP, which was blocked.

**Fix.** While its router drains, a path over TCP probes the endpoint with the fewest unanswered attempts, and TCP first.

That passed once, and then failed in 12 of 12 runs on a loaded machine. A trace showed a second cause: a console that already had both routers open found a UDP
candidate in every cycle, and so never reached the handover. The handover now comes first.

**Cost.** None.

**Tests.** The case.
