# Waiting consoles without UDP stayed on a draining router

Case `drain_keeps_waiting_tcp_consoles`, found by an independent model tester (review of the fixes).

**Symptom.** `drain` exited 3, although each console had a session with its other router.

**Cause.** An idle path never finishes its race, so its blocked UDP endpoints stay open. The [fix for waiting
consoles](drain-keeps-waiting-consoles.md) assumed two open endpoints, and examined only the first.

**Fix.** It examines all of them. That alone changed nothing: a trace showed that the path had stalled while it waited for UDP, and that only Data ends a stall,
so it stayed in its failover. On a path that has never had Data, a confirmed answer now ends the stall of an idle fetch.

**Cost.** None.

**Tests.** The case.
