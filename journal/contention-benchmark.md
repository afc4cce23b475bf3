# Measuring contention on real processes

**Problem.** The simulator has neither the kernel's TCP nor late timers, and both decide how a congestion controller shares a link.
[measurement-sweeps.md](measurement-sweeps.md#shared-links-beside-kernel-tcp) has the figures of `3e2d03f`.

## What the first versions got wrong

| Observation | Cause | Change |
|---|---|---|
| The first controller showed no drops with 20 consoles behind 500 Mbit/s | A veth pair runs forwarding and shaping on the sender's thread. The router used 69% of a core, and the filter's queue stayed empty | Receive packet steering moves that work. The router then used 40%, and 13% of its packets were dropped |
| 3 of 20 TCP flows did not finish within 160 s | All three had loss bursts that are counted in packets, which probably outlasted TCP's exponential backoff | Independent loss only |
| The slowest TCP flow's excess ranged from 43 to 749% over three seeds of one case | The machine's load average reached 119 | The final runs used otherwise idle machines |

## The first controller on the same links

Version 0.1.0, alternating with the current one, on the same seeds:

| Consoles x Mbit/s / shared Mbit/s / buffer, ms | Excess, % | Drops, % | Bytes sent per content byte |
|---|---|---|---|
| 2 x 100 / 100 / 20 | 10 (9-14) | 1.8 | 1.11 |
| 2 x 100 / 100 / 200 | 10 (8-12) | 0.0 | 1.09 |
| 20 x 12 / 200 / 20 | 19 (18-23)! | 1.5 | 1.12 |
| 20 x 12 / 200 / 200 | 22 (21-23)! | 0.0 | 1.10 |
| 20 x 100 / 500 / 20 | 43 (38-49)! | 9.1 | 1.20 |
| 20 x 100 / 500 / 200 | 45 (42-65)! | 0.0 | 1.11 |
| 100 x 40 / 100 / 20 | 499 (414-513) | 51.9 | 2.41 |
| 100 x 40 / 100 / 200 | 273 (211-279)! | 53.0 | 2.46 |
| 120 x 100 / 300 / 20 | 175 (169-314)! | 39.3 | 1.83 |
| 120 x 100 / 300 / 200 | 389 (82-413)! | 0.0 | 1.10 |

Beside CUBIC under CoDel or PIE, one of its fetches took a median of 75 to 98% of the link, and 8 fetches over 99% (seeds 11 to 13, on the busy machine).

## Open problems of the second controller

- With 120 consoles that arrive within 10 s, the median console's excess is 12 to 45%, against -6 to 7% before. The machine delivered 1 to 4% of
  the packets late in those runs, which a delay-based controller may take for a queue; that cause is not confirmed. With
  separate machines, equal RTTs and arrivals within 2 s, the median excess is 9 to 10%.
- In the same runs, 3 to 8 consoles finish in under 30% of their fair time, and some of them arrive late. A newcomer can
  therefore keep several times its share for seconds.
- The slowest console's excess is at most half of TCP's in 6 of 10 cases. Headers alone are 4.3 of its percentage points.
- Two of 96 runs beside one TCP flow fall below 25%, both at 300 Mbit/s: 13% beside CUBIC in a 200 ms FIFO, and 20% beside BBR under CoDel.
- Eight fetches together get only 42 to 63% beside one TCP flow, where equal shares would be 89%.
