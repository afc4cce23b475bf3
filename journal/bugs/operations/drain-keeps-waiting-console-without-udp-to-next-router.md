# A waiting console tried only its current transport

Case `drain_keeps_waiting_console_without_udp_to_next_router`, found by an independent model tester (review of the fixes).

**Symptom.** It stayed on a draining router if it reached the next one only over TCP.

**Cause.** The [fix for waiting consoles](drain-keeps-waiting-consoles.md) considered one transport.

**Fix.** The other transport follows once the first has not answered.

**Cost.** None.

**Tests.** The case.
