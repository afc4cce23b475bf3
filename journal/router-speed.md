# Router speed

Measured with `bench/router/run` on an otherwise idle 32-vCPU AMD EPYC VM, on loopback, as the median (range) of 3 runs,
in Gbit/s per router core with system time. Figures marked "busy" are from a shared machine.

## Against the baseline commit

| Case | `baseline` | `d53f23b` |
|---|---|---|
| Warm, unshaped | 18.7 (17.6-19.7) | 18.1 (17.6-19.7) |
| Cold | 3.1 (2.8-3.2) | 4.7 (4.3-4.8) |
| 300 faces of 50 Mbit/s on one worker | 9.6 (8.6-10.5) | 10.8 (9.9-11.3) |
| 1,000 such faces | 7.0 (6.0-7.4) | 10.6 (10.3-10.7) |
| 2,000 faces of 5 to 50 Mbit/s on 8 workers (`710c492`) | 4.7 (4.1-4.8) | 4.7 (4.2-4.8) |

The warm path started at the roofline program's 17.0 (15.7-25.7), because the first version already had segmentation
offload and [source segments](slice-coding.md).

## Each candidate by itself

| Candidate | Effect | Kept |
|---|---|---|
| GSO, GRO, batching across faces | See [udp-io.md](udp-io.md) | Yes |
| Huge pages | Cold 3.5 to 4.7; warm 18.9 to 18.1, within the noise | Yes |
| GMAC without OpenSSL's EVP layer | 520 to 337 ns per packet (busy), about 6% of the cold path | Yes |
| Larger bursts when the worker is late | 750 faces: 4.3 and 5.5 to 8.4 and 8.7 (busy, 2 runs) | Yes |
| io_uring instead of sendmmsg | Send loop only: 16.0 to 14.7 at bursts of 8, 70 to 66 at 48 (busy) | No |
| `MSG_ZEROCOPY` | Send loop only: 16.0 to 10.9, 70 to 40 (busy). Loopback copies anyway; no NIC was measured | No |
| Software prefetch of a burst's slices | Copy loop only: 262 to 237 ns per slice (busy); no gain in the roofline program | No |
| Storing each stripe contiguously | Copy loop only: 262 to 245 ns per slice (busy) | No |

We guessed that the 8 KiB stride between slices defeated the hardware prefetcher. One core reads only about 5 GB/s from
memory on this VM in either layout.

GMAC explains a small part of the cold path's gain. The rest was not isolated. The congestion controller changed in the
same period; before that, a router whose CPU was the bottleneck lost 30 to 47% of its input in its socket buffer.

## Overload

Goodput fell as the offered load rose. A face that was served late still got only its usual burst, so its receiver
measured a lower rate and asked for smaller bursts, which cost more CPU per packet. A face that is late twice in a row
now gets the packets of its whole delay, up to one segmentation-offload message. Jain's fairness index at 1,000 faces
rose from 0.64-0.99 to 0.997.

## Paced faces

On the machine above, 2,000 paced faces reached 4.7 against a target of 6, with all 8 workers nearly saturated. The rest of
this entry is from a faster machine (32 vCPUs, Zen 5), where the same code reached 6.0. Its speed drifts by 20% within
minutes, so only alternating runs are comparable. Routers were warmed once and then loaded repeatedly.

| Case of `bench/router/run` | `75c60bb` | `459cd53` |
|---|---|---|
| `paced` | 6.0 (5.9-6.2) | 7.0 (6.5-7.2) |
| Its share of the links' capacity; headers limit it to 95.9% | 95.2-95.7% | 95.0-95.8% |
| `warm`, 2 s (busy) | 19.0 (17.5-19.5) | 23.6 (21.1-25.4) |
| `load-1000`, 3 s (busy) | 10.1 (9.9-10.9) | 11.3 (11.1-12.5) |
| 500 faces of 3 to 13 Mbit/s on one worker (busy) | 3.7 (3.6-3.9) | 3.7 (3.7-3.9) |

A profile had 13% in copying slices, 11% in waking up, and 8% in repairs. Each candidate was then switched on and off in
one running router, 11 times for 0.3 s, under 750 faces on 3 workers (busy). The table has medians.

| Candidate | Effect | Kept |
|---|---|---|
| Bursts wait for a common tick of up to 1 ms | 6.34 to 6.76 | Yes |
| Feedback packets also wait for that tick | 6.76 to 7.52; waking up falls to 3% | Yes |
| Prefetching 4 slices ahead, between the checksums | 7.63 to 7.83-7.95 at distances of 3, 5 and 8; unshaped 22.6 to 25.0-25.3 | Yes |
| Prefetching a whole burst / a repair's whole stripe, non-temporal | 7.52 to 7.57 / 7.45 | No |
| A flush after each face, so that the send buffer stays in L1 | 7.52 to 7.63, within the noise | No |
| Resending the lost segment instead of a combination | 7.52 to 8.19; see [slice-coding.md](slice-coding.md) | No |

One core reads about 12 GB/s from memory with or without prefetching, so a prefetch gains only if other work follows it.
A checksum directly after its own copy was the worst order: 300 ns per slice in a copy loop, against 210 for all copies
first and 160 for the pipeline.

Ticks do not change the simulated `flash-crowd` scenario, on 3 seeds: p99 stretch 1.038-1.044 before and 1.039-1.040
after. The simulator does not defer input.

### Slow faces and longer bursts

Faces of 3 to 13 Mbit/s gained nothing. Their worker is 85% busy, so it seldom slept before either. Their messages average
6 slices, and sendmmsg takes 49% of the time, 16 points of it in the loopback's receive side. Their bursts last 11 ms
instead of 14, because the receivers measure 0.45 ms of jitter and reserve queueing delay for it. We guessed that the
router causes this jitter by giving up to 32 bursts one timestamp. Polls of 8 or 4 faces left it at 0.41 to 0.54 ms.

| Burst duration | 500 slow faces (busy) | 750 faces of 5 to 50 Mbit/s (busy) | p95 queueing delay in `flash-crowd`, median / p95 console (simulated, one seed) |
|---|---|---|---|
| **8 to 14 ms, by the target delay** | 3.6 (3.3-3.8) | 7.5 (7.3-7.6) | 23.6 / 25.7 ms |
| 14 ms | 4.2 (3.9-4.2) | | 28.8 / 30.9 ms |
| 20 ms | 4.3 (4.2-4.6) | 7.7 (7.5-7.8) | 33.0 / 34.6 ms |

Both longer bursts exceed the limit of 30 ms. In `sweep_links.py classes`, they changed no median stretch by more than
0.002, shallow buffers included, and raised the median p95 queue of the `jitter` class from 29 to 33 and 37 ms.

## Workers

8 workers gave 5.2 times one on the first machine, and 5.6 times on one generation. `roofline_benchmark 8` runs 8 senders
that share nothing but the kernel and the hardware. On the second machine, with runs of 2 s, in Gbit/s:

| | 1 | 8 | Ratio |
|---|---|---|---|
| Roofline senders, rate per core times their number | 20.7 (16.9-22.9) | 130 (120-138) | 6.3 (6.0-7.1) |
| Workers at `459cd53`, scattered positions | 24.2 (21.8-24.9) | 157 (150-162) | 6.5 (6.0-7.4) |
| The same, one generation | 29.5 (27.9-31.6) | 192 (181-193) | 6.5 (6.1-6.5) |

The router scales as the roofline does, so the loss is the machine's. All 8 workers are over 99% busy, and the content
store's lookup, with its shared counters, takes 0.7% of the profile. Nothing was changed for this: one run of the older
code gave 6.8 and 6.4 here.

## 10,000 faces on one generation

These fetches wasted 5 to 10% of their slices, and 24 to 29% with half of the load threads. The router was not the cause.

| Cause | Rank waste after the fix, 8 load threads (busy) |
|---|---|
| The endgame's budget was a share of the content, not of the requested range, so a fetch of 234 slices could duplicate 100. With 500 clients this was all of the waste: 4.0% to 0.003% | 9.7-10.4% |
| The load generator ran timers before it had drained its socket, so 8,000 clients declared their face silent and requested their slices again | Under 0.01% |
