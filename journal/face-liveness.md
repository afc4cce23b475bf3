# Detecting dead neighbors and stale sessions

## Problem

Demand must leave a dead face in well under 1 s, and routing withdraws routes on the same signal. A false alarm
abandons the slices in flight and makes routes flap.

## Probe count

Burst loss drops packets by count, not by time: with a mean burst of 4, a burst outlasts n more packets with
probability 0.75^n. Three probes with long timeouts, the usual choice, all fail in 42% of bursts. Many quick probes
cost nothing on a healthy link, because the second leaves only after the first has timed out.

Simulated at commit `12c3362`, `scenarios/example.toml` with 10% burst loss on every link, one seed:

| Probes before silence (client / peer) | p50 stretch | p99 stretch | Worst rank waste |
|---|---|---|---|
| 3 / 3 | 1.111 | 1.243 | 0.074% |
| 12 / 32 (chosen) | 1.101 | 1.190 | 0.013% |

## One-way partitions

The first version counted any authentic packet as a sign of life. That is wrong under a one-way partition: the deaf
side keeps probing, its probes keep the other side up, and that side routes into a link on which it cannot send. Now a
Control packet counts only if it echoes a timestamp that the neighbor received in the last 90 ms. Data counts too,
because it stops without credit. `OneWayPartitionTest` has both ends silent within 700 ms.

## Stateless reset

A restarted router has no keys, so it cannot authenticate a reset.

| Option | Result |
|---|---|
| Echo the unknown token | An off-path sender needs only 2^24 guesses to end a session between two routers |
| Echo the packet's tag, and remember recent tags | The number of tags to keep grows with the RTT |
| A reset key that survives restarts, as in QUIC | Routers would need durable state |
| Return the whole Control packet with another type byte (chosen) | The sender verifies its own tag. No state, no amplification, and a damaged packet gives an invalid reset |

An observer on the path can forge a reset. It can drop packets as well, so this adds no power.
