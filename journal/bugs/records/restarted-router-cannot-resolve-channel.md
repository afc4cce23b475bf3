# A restarted router resolved no channel until its catalog had loaded

Case: `restarted_router_cannot_resolve_channel`. Found by an independent model tester (history).

**Cause.** A router reads a requested name ahead of the logs. If that was a channel, it fell back on a read of all logs.

**Fix.** It reads the target ahead too, once a read quorum has shown the channel. A withdrawn target still waits for all logs: between the two reads, the channel can have moved on, and the denial would then describe a state that never existed.

**Cost.** One more round trip than a name, only while the catalog loads. The case is the test.
