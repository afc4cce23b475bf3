# A console waits for a link that it does not cross

An independent model tester found it in release 0.5.0.

**Symptom.** A console with 2 ms of jitter took 51 s instead of 11 s.

**Cause.** Only constant round trips, or a growth of a fifth, showed a bypass.

**Fix.** The router serves each new console in addition, and ends the order at a growth of 7%. See [idle-ports.md](../../idle-ports.md).

**Test.** `jittery_console_waits_beside_idle_port`, `LaterConsoleThatBypassesTheBottleneckKeepsItsRate`.
