# Consoles stay at a draining router beside a full one

An independent model tester found it in release 0.5.0.

**Symptom.** `drain` exited 3, with 6 to 8 of 24 consoles left.

**Cause.** The service of the draining router closed the console's turn at the other one.

**Fix.** A turn at a router that does not drain replaces that service, also if the path lists both.

**Test.** `drain_keeps_served_consoles`.
