# A very long loss burst outlasted a short timeout over TCP

The checker showed it, and an independent model tester (routers) reproduced it as `tcp_fetch_times_out_in_loss_burst`.
UDP is blocked, and the downlink loses 390 consecutive packets. The fetch exited 3 with `--timeout 12`. Bursts of 150 and 250 packets only delayed it.

## Cause

Such a burst lasts for a number of packets. The kernel backs off, so only the replies to four new connections per second crossed the link
([TCP transport](../../tcp-transport.md#long-loss-bursts)). The same held for a burst at the start of a fetch.

## Fix

We first left this open, because after a partition [more connections would all arrive at once](tcp-crowd-never-reconnects-after-pause.md). But ending a burst
needs only replies, and no connection. A stalled path without a responding router now sends 40 SYN probes per second for 10 s: it closes each socket at once.
The router's kernel sends a SYN-ACK, and repeats it if it is lost. The client's kernel resets one that arrives, so a probe needs neither a place in the accept queue
nor a TLS handshake. The ordinary attempts then connect.

A path on which UDP has delivered or [has a session](../operations/waiting-console-sends-syn-probes.md) sends no probes, because its Hellos do the same. Nor does one whose router is known only from a referral, which can name any host.

The case's fetch takes 14.3 s, and 17.2 s with a burst of 800 packets (one run each). The same burst over UDP gives 14.8 s.

## Cost

Up to 400 SYNs per stall, each with a reply and a reset, and [24 entries in a NAT](../operations/syn-probes-exhaust-connection-limit.md). Windows and other ports send no probes. A burst of several thousand packets still outlasts the probes.

## Test

The case, and `TcpLossBurstTest`. Its first two tests fail without the probes.
