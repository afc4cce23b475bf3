# A console that waited over UDP sent SYN probes

An independent model tester (loss bursts) found `waiting_console_sends_syn_probes`, a regression of [the probes](../transfers/tcp-fetch-times-out-in-loss-burst.md). After a crash of its router,
`channel wait` sent 44 SYNs per second instead of 4.

**Cause.** Only delivered Data counted as evidence that UDP works, and a waiting console has none.

**Fix.** A stall sends no probes once one of its UDP faces has had a session. It costs nothing that we know of.

**Test.** The case.
