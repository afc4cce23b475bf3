# The cost of contended consoles

## Problem

A console of about 1 Mbit/s gets pairs of packets, and a core then serves 1.6 Gbit/s instead of 8. The goals were twice that, and 1.2 times
the rate for 250 faster faces, without a worse stretch, queueing delay or wire overhead. **Both goals of 2 are missed, and that of 1.2 is reached
only within the noise.** [The third round](#third-round) has the present figures.

The loads are `shared-700`, `slow-2000` and `paced-250` of `bench/router/run`, with 1 or 2 GB of content. `3e2d03f` ran with the same load
generator, built in its own tree. Figures are Gbit/s per core on real processes, as the median (range) of 3 alternating runs, unless stated.

## First round

On a busy Zen 5 virtual machine, with the three loads at once:

| | `shared-700` | `slow-2000` | `paced-250` |
|---|---|---|---|
| `3e2d03f` | 1.65 (1.60-1.69) | 1.70 (1.59-1.71) | 9.0 (7.6-9.3) |
| `c2bd204` | 1.85 (1.76-1.87) | 2.54 (2.37-2.55) | 9.7 (8.3-10.8) |
| Ratio | 1.12 | 1.49 | 1.07 |
| Slices per message | 1.76 to 1.93 | 1.77 to 2.90 | 16 to 24 |
| p95 queueing delay, ms | 14 (11-14) to 11 | 45 (22-56) to 49 (31-60) | 16.5 to 16.0 |

On idle machines, `paced-250` gave 1.16 beside the other loads and 0.97 alone, so its gain is not established.

## Each change by itself

On an idle, slower virtual machine, with the three loads at once:

| Variant | `shared-700` | `slow-2000` | `paced-250` | Kept |
|---|---|---|---|---|
| `3e2d03f` | 1.49 (1.49-1.50) | 1.54 (1.54-1.55) | 6.3 (5.5-6.4) | |
| The new congestion controller | 1.58 (1.57-1.68) | 1.60 (1.52-1.61) | 6.0 (5.6-6.7) | |
| A: a burst and its acknowledgement are one message | 1.55 (1.43-1.64) | 1.60 (1.58-1.69) | 6.8 (6.6-7.6) | Yes |
| B: prefetching the faces that are due or have input | 1.64 (1.62-1.71) | 1.67 (1.62-1.72) | 6.8 (6.6-6.9) | Yes |
| C: bursts of 5 packets and 6 ms on shared links, and of 4 packets on private ones | 2.43 (2.35-2.53) | 2.47 (2.46-2.48) | 6.7 (6.5-6.7) | No |
| A, B and C | 2.64 (2.58-2.67) | 2.78 (2.76-2.84) | 7.3 (7.0-7.5) | |
| ... without the prefetch for input | 2.59 (2.51-2.60) | 2.67 (2.61-2.79) | 6.6 (6.6-7.1) | |
| ... with 3 packets on private links | | 2.24 (2.11-2.46) | | Yes |
| ... with half as much feedback | | | 7.3 (7.1-7.7) | No |
| ... with twice the slack, and a non-temporal prefetch of slices | 2.88 (2.84-2.90) | 2.86 (2.81-2.86) | 6.9 (6.9-7.1) | No |

C does not apply to `paced-250`, so that cell shows the noise: about 10%.

## What longer bursts cost

Only they come near the goal, and they break its condition.

| Burst on a private link | Measured at 1 Mbit/s: median queueing delay, ms | Simulated at 1 Mbit/s: p95 of the median / p95 console | The same at 2 Mbit/s |
|---|---|---|---|
| `3e2d03f` | 16.5 | 38 / 75 | 19 / 40 |
| 2 | | 27 / 51 | 15 / 24 |
| **3** | | 36 / 58 | 19 / 25 |
| 4 | 22.5 | 44 / 68 | 24 / 30 |

`34a6e91` has the best rule that we found for shared links, and `c2bd204` removes it. A flow within 30% of its group's rate, whose pulses show free
buffer space, gets up to 5 packets and 3 ms of its slowest link, and twice the slack. `shared-700` then gave 2.29 (2.07-2.58) beside 1.57 (1.53-1.69)
for `3e2d03f`. The median queueing delay fell from 8.0 to 6.2 ms, but the p95 rose from 11.8 to 12.9 ms, and to 13.9 ms with C.

| Simulated p99 `fair_stretch`, geometric mean of 24 seeds | Pairs | That rule |
|---|---|---|
| 10 consoles on 15 Mbit/s | 1.103 | 1.117 |
| 40 on 50 Mbit/s, FIFO / CoDel | 1.154 / 1.164 | 1.152 / 1.175 |
| 100 on 120 Mbit/s | 1.104 | 1.114 |
| The suite `mixed` of `sweep_sharing.py`, 100 seeds | 1.218 | 1.208 |

The slowest flow of `ContentionTest.CrowdSharesADeepFifo` also fell to 86.7% of its share, below the limit of 87%. A receiver knows the rate of
its slowest link, but not that of the shared one, so it cannot tell a small group from a large one.

Wrong guesses; the stretches and queues are simulated:

- Pairs during the probes, and long bursts between them, should have kept the samples. The median stretch at 1 Mbit/s rose from 1.054 to 1.078.
- A limit by the measured jitter should have protected small groups. At 0.5 ms, it removed most of the gain of large groups.
- A slack of a quarter of the packet interval raised the p95 queue of 100 consoles on 300 Mbit/s from 11 to 14 ms.
- Six seeds showed a loss of 0.07 behind CoDel. With 24, it was 0.01.

## Roofline

After A and B, `sendmmsg` takes 58% of the router's time under `shared-700`, or about 6 us per message. 19 points of that are the loopback's
receive side, and 4 the IPv4 identification field, which a datagram without the DF bit needs. If everything else were free, pairs would give
about 2.9 Gbit/s per core, so twice the old rate needs longer bursts or a transmit ring. Under `paced-250`, `sendmmsg` takes 38%, the copy and
checksum of slices 13%, and repairs 9%.

## Second round

On otherwise idle Zen 3 virtual machines (AVX2, no GFNI), one load at a time. Their host has other tenants: in the last run of `97c8f73`, the
virtual CPUs waited 240 s for it, and that run is the minimum of `slow-2000` and `paced-250`.

| | `shared-700` | `slow-2000` | `paced-250` |
|---|---|---|---|
| `3e2d03f`, 5 runs | 1.58 (1.37-1.82) | 1.55 (1.44-1.71) | 6.98 (6.20-7.49) |
| `97c8f73`, 5 runs | 1.71 (1.35-1.84) | 2.35 (1.09-2.88) | 7.89 (3.14, 5.53, 7.89, 9.86, 10.01) |
| Ratio | 1.08, within the noise | 1.51 | 1.13 |
| p95 queueing delay, ms | 11.8 to 11.3 | 34.6 to 34.6 | 16.5 to 15.5 |
| An earlier set of 3 runs: `3e2d03f` | 1.57 (1.44-1.64) | | 7.20 (6.40-7.78) |
| ... `9f18056`, whose sending path is the same | 1.58 (1.48-1.98) | | 8.75 (8.74-8.99), or 1.22 times |
| ... with the bursts of `b633aab` | **3.31 (3.26-3.34), or 2.11 times** | | |

The run of 5.53 had 9 slices per message instead of 27. Receivers shorten their bursts when they measure jitter, which a disturbed host probably caused.

### Profile

| Share of the router's time | `shared-700`, busy Zen 5 | `paced-250`, idle Zen 3, before the cached checksums |
|---|---|---|
| Kernel | 68%; `sendmmsg` 60%, of which 20 points are the loopback's receive side | 48%; the copy in `sendmmsg` 15% |
| `recvmmsg` for Interests and feedback | 2% | 5% (Zen 5) |
| Copy and prefetch of slices | 6% | 13% |
| Checksums | 1% | 11% |
| Repairs | 2% | 7% |
| The queue of deadlines | 6% | Under 1%, after the change |

With pairs, free user code would give 1.5 times the present rate. One uplink packet arrives per 20 slices, so less feedback cannot gain much.

### Each change by itself

`shared-700` on an idle Zen 3 machine, with all variants running at once, 3 runs each.

| Variant | Gbit/s per core | p95 queueing delay, ms | Kept |
|---|---|---|---|
| `3e2d03f` | 1.31 (1.30-1.34) | 13.9 | |
| Pairs, with the first two changes below | 1.46 (1.46-1.48) | 11.3 | Yes |
| ... through an `AF_PACKET` transmit ring (`71d02cc`) | 1.59 (1.58-1.60) | 11.3 | No |
| ... through `sendmmsg` on an `AF_PACKET` socket (`71d02cc`) | 1.64 (1.50-1.64) | 11.8 | No |
| Bursts of 4 for every flow | 2.08 (2.03-2.11) | 12.9 | No |
| ... and the full slack | 2.38 (2.26-2.40) | 13.4 | No |
| ... or the DF bit, which spares the identification field | 2.14 (2.01-2.15) | 12.9 | No |
| ... or huge pages for the heap | 2.10 (2.04-2.11) | 12.9 | No |

- **Deadlines in sorted arrays** (`7d94d73`) took that queue from 6% of the profile to about 3%. Some of its cache misses moved to the next reader of each
  face, and the gain is below the noise of a rate. `sweep_sharing.py` prints identical tables with and without it.
- **The [AVX2 kernel](codec.md#reading-a-stripe-from-memory)** makes a repair from memory 1.6 times as fast. With it, `paced-250` gave 1.15 times `3e2d03f`.
- **Cached payload checksums** (`9f6a59c`) remove that 11% for every packet but the first of a segment. The next set of runs gave 1.22 times.
  These loads read 1 GB several times. A segment that is sent only once gains nothing.
- **The ring** had promised 1.5 times when nobody received its frames. With receivers it gains 9%. The loopback copies the ring's pages, routes each
  frame on input, and frees it on the sender's core. A network card may do better, but no client on another machine was tried.

### The rule that reaches the goal on shared links

`b633aab` gives a member of a group bursts of 5 packets, at most one per 50 ms, and the full slack, while it sees a standing queue and no congestion loss.
Its p95 queueing delay under `shared-700` was 14.9 ms, beside 11.3 ms for pairs and 12.3 ms for `3e2d03f`. That breaks the goal's condition, so `9f18056` removes it.

It was then restored for faces whose jitter is below about 1 ms, because [without that limit](bottleneck-probes.md#sensitivity) it starves faces on slow links.
The limit leaves 2.4 slices per message under `shared-700`: 2.09 (1.99-2.18) beside 1.57 (1.51-1.64) for `3e2d03f`, with p95 queueing delays of 12.3 and 12.9 ms.

| Simulated, median over the seeds | Pairs | 4 packets | 5 packets |
|---|---|---|---|
| `sweep_sharing.py`, `mixed`, 100 seeds: p99 stretch | 1.184 | 1.183 | 1.173 |
| ... p99 over all 2,797 fetches | 1.343 | 1.412 | 1.360 |
| ... p95 queueing delay, ms | 52 | 58 | 58 |
| ... send amplification | 1.110 | 1.111 | 1.112 |
| `sweep_contention.py`, up to 100 consoles, 40 seeds: p99 stretch, `fifo` | 1.104 | 1.106 | 1.113 |
| ... `codel` | 1.110 | 1.116 | 1.136 |
| ... `shallow-buffer` | 1.218 | 1.234 | 1.231 |

On private links, bursts of 4 gave 2.77 under `slow-2000`, beside 2.31 for bursts of 3 and 1.50 for `3e2d03f` (one run each). That is still below the goal,
and each further packet occupies a link of 1 Mbit/s for 10 ms.

## Beside nginx

`bench/router/compare_nginx.py` gives each server and its interrupts one CPU, behind the links of `paced-250`. These are Gbit/s per CPU at `9f18056`, on an idle Zen 3
machine. Its kernel had no `fq` in the first round, and was not checked again; without it, TCP paces with its own timers.

| Links | Router | nginx with BBR | Ratio |
|---|---|---|---|
| 250 | 6.28 (6.14-6.36), at 4.7 Gbit/s | 1.68 (1.63-1.83), saturated | 3.7 |
| 60 | 5.92 (5.83-5.97), at 1.2 Gbit/s | 1.31 (1.30-1.35), at 88% of its CPU | 4.5 |

The first round gave 5.3 and 1.7 for 250 links. Its one run with 60 links, 2.6 and 1.8, was on a busy machine.

## Third round

The jitter limit of 0.6 ms holds `shared-700` at 2.4 slices per message, because the bursts themselves cause that jitter. We looked for a point between that and the rule of
`b633aab` that costs no queueing delay, and found none. Each set has 3 runs on an idle virtual machine without GFNI, with two variants at once.

| Packets, jitter limit in ms, part of the slack | Gbit/s per core | Slices per message | p95 queueing delay, ms |
|---|---|---|---|
| **5, 0.6, all** | 1.97 (1.93-2.13) | 2.4 | 12.3 |
| 5, 0.6, a half | 2.03 (1.97-2.03) | 2.4 | 12.3 |
| 5, 0.6, a quarter | 2.14 (2.06-2.22) | 2.5 | 12.3 |
| 4, 0.9, a half (`3090265`) | 2.79 (2.65-2.84) | 3.8 | 12.9 |
| 4, none, all | 2.81 (2.68-2.89) | 3.9 | 13.4 |
| 5, 0.9, a quarter | 2.58 (2.18-2.77) | 4.5 | 13.9 |
| Second set: **5, 0.6, all** | 1.94 (1.73-1.98) | 2.4 | 12.3 |
| 4, 0.9, a half, with pairs during the pulse | 2.21 (1.99-2.33) | 3.1 | 12.9 |
| The same with all of the slack | 2.45 (2.07-2.49) | 3.2 | 12.9 |
| 5, 1.0, a half, with pairs during the pulse | 2.22 (2.07-2.26) | 3.1 | 13.9 |

We had guessed that the slack caused the jitter; the first three rows refute that. The p95 is about the pulse plus a burst's own transmission time, so the
last three rows send pairs during the pulse and its plateau, and keep each burst at the mean due time of its packets. That gives up much of the gain and still adds delay.

`3090265` leaves `sweep_sharing.py` unchanged: on 400 `mixed` seeds from 6001, the p99 over all fetches is 1.367, the median p95 queue 53 ms and the send amplification 1.113, with and without it.
But 100 simulated consoles on 120 Mbit/s have 21.8 instead of 21.1 ms, and real processes agree. Three alternating runs, one load at a time:

| | `shared-700` | `slow-2000` | `paced-250` |
|---|---|---|---|
| `3e2d03f` | 1.64 (1.33-1.70) | 1.53 (1.49-1.76) | 6.19 (6.14-7.68) |
| With `3090265`, which changes only shared links | 2.50 (2.11-2.78) | 2.56 (2.21-2.66) | 9.47 (6.39-9.94) |
| Ratio | 1.53 | 1.68 | 1.53; 1.23, 1.60 and 1.04 in the three pairs |
| p95 queueing delay, ms | 11.8 to 13.4 | 29 (28-60) to 33 (30-41) | 17.3 to 15.5 |

That misses the goal and breaks its condition, so `e2ff68b` removes it. Against its predecessor it gave 2.61 (2.11-2.81) beside 1.83 (1.76-1.93) in 5 runs, for 1 ms of delay.
