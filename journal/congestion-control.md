# Congestion control

Figures are simulated unless they say "measured". This is the design of version 0.1.0;
[shared-bottlenecks.md](shared-bottlenecks.md) says why it was replaced.

## Problem

A Data packet carries 1,171 content bytes in 1,220 IP bytes, so a fetch cannot exceed 95.9% of capacity. The target of
94% leaves 2% for idle time, at up to 10% random loss. Queueing delay must stay under 30 ms, a TCP flow on the same link
must keep 30% and leave 30%, and feedback must stay under 1% of the content. The router's CPU time per byte falls with the
burst size, so bursts should be as long as the path permits.

## Three designs

`congestion_benchmark` runs one endless flow for 40 s on 30 seeded links per class (3-300 Mbit/s, 10-150 ms, one round
trip of buffer). Cells are medians: utilization in % / p95 queue in ms / congestion loss in %. The two alternatives are
simplified and untuned (`bench/congestion/baseline_controllers.hpp`); they are not Linux's BBR and CUBIC.

| Link | Queue target (chosen) | Gain cycle, as in BBR | Loss-based |
|---|---|---|---|
| no loss | 99.5 / 16 / 0.0 | 99.2 / 62 / 7.8 | 94.8 / 31 / 0.5 |
| 8% loss | 99.5 / 16 / 0.0 | 99.0 / 26 / 1.9 | 0.5 / 1 / 0.0 |
| 8% loss in bursts of 8 | 99.0 / 18 / 0.0 | 96.8 / 41 / 2.4 | 1.0 / 1 / 0.0 |
| 500 ms buffer | 99.5 / 19 / 0.0 | 99.0 / 24 / 0.0 | 0.7 / 1 / 0.0 |
| 8-packet buffer | 99.2 / 2 / 0.4 | 97.2 / 2 / 10.7 | 0.7 / 1 / 0.0 |
| policer | 99.7 / 1 / 5.0 | 99.6 / 1 / 13.1 | 2.2 / 1 / 0.0 |
| rate changes every 3 s | 94.4 / 30 / 1.5 | 94.4 / 247 / 12.3 | 1.1 / 2 / 0.0 |
| shared with CUBIC | 48.4 / 60 / 0.5 | 94.8 / 62 / 9.1 | 12.4 / 60 / 0.6 |

I expected the gain cycle to lose throughput. It does not, once it compensates for loss: overshooting into a full queue
costs the flow itself nothing. It loses on queueing delay, on wasted packets and on fairness, and the queue target pays
for those with much more code.

## The chosen design

- **A small standing queue.** The pacing rate is capacity x (1 + (target - queue) / (2 x loop delay)). While the queue
  is not empty, the arrival rate is the capacity, so no probing cycle is needed.
- **Rates in sequence numbers.** A packet that is lost after the bottleneck has used its capacity. Counting it removes
  all noise of random loss from the estimate.
- **Dispersion.** The packets of a burst leave a FIFO back to back, so their spacing gives the rate of the whole link.
  Measured on TUN links beside TCP, it is typically within 5% of the truth. It sets the start-up gain, follows rate
  increases, and defines the share against TCP.
- **A CUSUM test** separates a full queue or a policer from the learned random loss.
- **A minimum share** of 48% while a competitor keeps the queue full. It is simpler than emulating TCP and works against
  both CUBIC and BBR. Beside many TCP flows it takes more than an equal share.

What each mechanism gains by itself (`bench/links/sweep_links.py classes`, 30 seeds, stretch p50 / p90 / max):

| Mechanism | Link class | With | Without |
|---|---|---|---|
| Gain from dispersion | changing rate | 1.070 / 1.105 / 1.197 | 1.083 / 1.253 / 1.485 |
| Gain from dispersion | RTT of 0.3-1 s | 1.080 / 1.186 / 1.257 | 1.086 / 1.210 / 1.224 |
| Detection of a higher base delay | changing delay | 1.042 / 1.076 / 1.122 | 1.200 / 1.505 / 1.674 |
| Jitter margin | jitter of 2-30 ms | 1.035 / 1.051 / 1.107 | 1.038 / 2.194 / 7.899 |
| Threshold that grows with loss runs | burst loss | 1.035 / 1.047 / 1.087 | 1.045 / 1.095 / 1.201 |

## What failed

The utilizations here are from endless flows on 60 seeded links per class.

| Attempt | Result | Replacement |
|---|---|---|
| Learn random loss from every sample after a back-off | A policer's loss was learned as random: median 30% and up to 99% of packets dropped | Keep testing during the hold; learn nothing while probing |
| Adopt a loss rate after one rate reduction left it unchanged | CUBIC's slow start was adopted as 61% random loss, and the flow took 92% of the link | Two reductions in a row, and never beside a competitor |
| Trust loss as random while the queue is partly full | After a delay change the peak was stale, and the estimate crept to 40% | Every sample is tested; a rate above the link rate teaches nothing |
| A threshold from the learned variance alone | Selection bias: bursts counted as overflows and were never learned. The rate fell to 10 packets/s on an idle link | The threshold also grows with the run lengths of the current excursion |
| Treat any constant delay as a new base | A full queue is constant too | The period must have no excess loss |
| Detect TCP only by a queue that does not drain | A flow that starts second sees the standing queue as base delay. Measured: 22% beside BBR, 87% beside CUBIC, in 20 ms of buffer | An overflow at a minor share is evidence too; the target is 30% of a shallow buffer |
| End competition when the queue drains after loss, then pause detection | BBR's RTT probe drains it too. Measured: down to 24% | Keep a reduced share if the queue is constant and lossy |
| Jitter margin from the peak jitter | No gain (worst link 41%), and a second console's bursts looked like jitter | A margin that grows with the rate |
| Full jitter margin in a shallow buffer | Scheduling noise counted as jitter. Measured: 91% beside CUBIC | Only on a lossy link |
| Forget the buffer size after 20 s | A burst of 43 packets hit a queue of 8: 94.5% | The estimate grows by 10% per second |
| Dispersion from batched socket reads | A receiver limited by its CPU "competed" with itself. Measured: 30-47% loss on loopback | No share if over 90% of pairs have equal arrival times; no loss measured since |

## Start-up

30 MB over 20-1,000 Mbit/s and 60-300 ms had a p99 stretch of 4.9 (200 seeds). The worst run took 15.7 round trips: 3 until
the first Data, 9.5 in start-up, and 3 for repairs.

| Change, alone | Result |
|---|---|
| Gain 6 instead of 2 when the link is too fast for dispersion, and 256 packets per round trip at first between routers | p99 stretch 3.5. Recovery from a router restart behind an 80 ms backbone: 1.0 s instead of 1.5 s |
| A request window that follows the gain | No gain (3.6), and one pair of paths 16% slower. Not kept |
| Gain 12 | 3.4, for twice the overshoot when dispersion is wrong. Not kept |
| A first rate of at most 9 times a slow uplink's | 500 ms buffers: p90 / max of the p95 queue 41 / 189 ms instead of 147 / 394 ms |
| A loss test that allows for a short history | RTT of 0.3-1 s: worst stretch of 150 seeds 1.11 instead of 1.19 |
| The same beyond start-up, or beside other traffic | Congestion loss was learned as random: over 70% beside CUBIC on 31 of 80 links instead of 8. Not kept |
| The capacity after an overflow from the last 50 packets | 1.15 alone, and nothing on top of the previous change. Not kept |
| A start-up window that covers the target delay | A link of 4 Mbit/s and 2 ms had never left start-up: worst stretch of its class 1.06 instead of 1.17 |

## Large jitter

With 50 or 100 ms of jitter that preserves order, the rate collapsed to a few hundred packets per second. Each packet waits
for the slowest earlier one, so the delay rises with the rate, as in a queue. The links here have 20 Mbit/s and 300 ms of
buffer, with 20 seeds each.

| Option | Stretch p50 / max at 100 ms | Mean p95 queue at 30 ms | Two flows without jitter, 500 ms buffer |
|---|---|---|---|
| The margin of at most 22 ms | 5.10 / 11.25 | 21 ms | 23-138 ms of queue |
| A margin of 4 x jitter^2 x rate | 1.18 / 2.69 | 114 ms | 32-189 ms, mostly above 100 ms |
| Raise the base delay towards the lowest maximum of any 32 packets (chosen) | 1.12 / 1.26 | 31 ms | 23-90 ms |

The estimate from the second option is too coarse for a target, but it bounds the third. It applies only when packets
arrive in batches, because a slow link's first window would otherwise pass for jitter.

## Sharing a shallow buffer

The later of two flows takes the standing queue for base delay, and a full queue gives neither flow a delay to react to.
After an overflow beside other traffic, a flow now gives up part of its share above one half. Cells count the links, of 80
with 3-120 Mbit/s and 10-100 ms, on which the later flow has under 30% or over 70%.

| Other flow, buffer | No yielding | Yield 3/4 (chosen) |
|---|---|---|
| rankcast, one round trip | 24 | 1 |
| rankcast, one round trip, 3% loss | 19 | 3 |
| rankcast, 8 packets | 29 | 6 |
| rankcast, 8 packets, 3% loss | 36 | 14 |
| CUBIC, one round trip | 8 | 2 |
| CUBIC, 8 packets | 62 | 44 |

Yielding one half left two to five times as many unfair links between two rankcast flows. Letting a reduced minimum share
recover at low loss gained almost nothing, and filled the queue beside constant cross traffic.

## Open problems

- Three round trips pass before the first Data: the handshake, the name and the Interest. A request for the name inside the
  Hello would need Hellos padded to a third of the reply, which a slow uplink cannot carry 33 times.
- When the rate falls to a third, one loop delay of packets is already in flight. That dominates the p95 queue of a link
  whose rate changes every second or two. Under 1 Mbit/s, such a link has too few packets per change: stretch up to 1.6.
- Constant-rate cross traffic above half of the link can pass for a competitor, and the queue then fills for a few
  seconds. Throughput is unaffected.
- A policer drops a median of 4-8% of the packets, and up to 30% below 1 Mbit/s.
- In a queue of 8 packets, CUBIC keeps less than 30% on about half of the links.
