# The cost of contended consoles

## Problem

A console of about 1 Mbit/s gets pairs of packets, and a core then serves 1.6 Gbit/s instead of 8. The goals were twice that, and 1.2 times
the rate for 250 faster faces, without a worse stretch, queueing delay or wire overhead. **All three were missed.**

The loads are `shared-700`, `slow-2000` and `paced-250` of `bench/router/run`, with 1 or 2 GB of content. `3e2d03f` ran with the same load
generator, built in its own tree. Figures are Gbit/s per core on real processes, as the median (range) of 3 alternating runs, unless stated.

## Result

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

No transmit ring was built: it needs `CAP_NET_RAW`, bypasses netfilter, and could not be tested with clients on another machine.

## Beside nginx

`bench/router/compare_nginx.py` gives each server and its interrupts one CPU, behind the 250 links of `paced-250`. On an idle machine, the router
filled the links with 4.7 Gbit/s at 5.3 (5.0-5.8) Gbit/s per CPU. nginx with BBR saturated its CPU at 1.7 (1.6-1.8) Gbit/s. The kernel had no `fq`, so TCP
paced with its own timers. One run with 60 links, on a busy machine that inflates both costs, gave 2.6 and 1.8.
