# Crowd membership, and the causes of the large misses

Figures are simulated unless they say "measured". [congestion-control.md](../docs/congestion-control.md) describes the result.

## Problem and method

After [the fair rate](fair-rate.md), 20 consoles behind a `tbf` used 83 to 93% of it, private links were slower than in version 0.1.0,
and several cases had a stretch above 5. Most causes were unknown.

A throwaway simulator ran the real controller, pacer, report pool and link models without sessions, at 65 ms per run instead of 1.3 s.
It had 39 to 45 classes of crowds, private links, host stalls and TCP competitors. Its *cost* is the sum over the classes of the mean of
ln(1 + (value / goal)^2) over each run's goals; the standard error of a difference is 0.2 to 0.5. Traces of its worst runs gave most causes.
The largest one showed as a difference between it and the testbed, because it had no TCP fallback.

## Causes

| Symptom | Cause | Change | Effect of that change |
|---|---|---|---|
| Up to 38% drops behind policers, short buffers and slow links | Consoles took the crowd's loss for UDP throttling. Their TCP probe gained what it took from the others, so they kept TCP, and the others followed | A face in a crowd reports no policer | Testbed, 15 cases x 8 seeds: 30 missed goals to 15, together with small changes of two gains |
| Faces behind one policer lost from 5 to 90% | Bursts with equal send times left in a repeating order. The unequal loss then looked like private policers | The bursts of a tick keep the order of their own times | Cost of `policer` 1.21 to 0.83 |
| The `tbf` sum depended on the machine | Stalls of the hosts. Measured with 30% of CPU time stolen: 61 to 72% | The lowest delay of a sample replaces the mean, and a late sender counts as idle | Measured on six machines, with all changes: 81.4 to 93.3% before, 90.3 to 93.2% after, and 91.5 to 93.7% with a target of at least 1.6 ms |
| `flash-crowd.toml` | The 100 us clock biased the link rate of short bursts by over 10%. The excess turned random loss into congestion loss, which kept the bursts short. Two such faces also formed a crowd | Overload needs some queue; confidence needs a shared fraction above 20% | 200 consoles without faults: p99 1.067 to 1.030-1.036. Version 0.1.0: 1.029 |
| A gigabit link with 1 ms of jitter | Two spacings that were equal by chance reset the link rate to a tenth | Packets that arrive together count as irregular | Warm stretch 1.042 to 0.999 |
| `unequal-links`, stretch 8.5 | A fast link followed the fair rate and the loss of slow ones for 4 s, and its loss law needed 2 s more | A constant delay ends the membership; borrowed loss ends with the confidence | That seed: 4.96 to 1.66 |
| A burst of 1,500 packets/s on a link of 80 | The overshoot of start-up was taken for a route change, which restored the earlier rate | No detection before the first drain | |
| Checker seed 600342 at `23cdb83`: 30 to 100 packets/s for 10 s | Seconds with 75% loss lowered the rate to 10 to 20 packets/s. Other flows took the shared link, and their ECN marks held the path there | None of its own. The loss target now rises below the fair rate too | Not verified: the seed's timing has changed |

## Designs for membership

| Design | Result |
|---|---|
| Before: separate deviations of rate, delay and loss, a lasting agreement for policers, and a test at the first drain | `private-policers` cost 1.34 |
| One integrator on one congestion level, with a confidence that is a power of the agreement | 2.34. A confidence of 0.1 still applies the slowest faces' loss to all |
| The same with a threshold, higher without a queue, and a test for constant delay (chosen) | 0.97 |
| Test for an idle path by the jitter instead of the range of the delay | 120 consoles: 5.7 instead of 1.5. A fast link's queue is smooth |
| Measure the fair rate from the delay step of a synchronized extra packet | Not built. The step is 0.2 ms at 50 Mbit/s, and a policer has none |
| Group faces by the correlation of their delays | Not built. It needs seconds, and the misses are fetches whose fair time is seconds |

## A private link with jitter beside a short queue

In checker seed 5206087, a console on a private link of 1,500 packets/s followed the fair rate of six consoles behind CoDel, about 160 packets/s, for 13 s.
Its 0.8 ms of jitter defeated the test for a constant delay. Its queueing delay was 0.15 ms and the crowd's 3.3 ms, but with a target of 7.1 ms their
levels differed by a factor of 1.43, within the tolerance of 1.65. False detections in its random loss kept the loss law active, whose steps
are too small to leave the fair rate. The agreement therefore stayed at 1.

In commit `67ca557`, a face clears its agreement when its queueing delay stays below a quarter of the crowd's. The grid has one private face among 4 to 19, buffers of
7 to 100 ms, and 1 or 3 ms of jitter. The sweep is `sweep_contention.py --first-seed 11001 --seed-count 24 --max-consoles 60`; the same seeds chose the design.

| Required duration | Grid cases of 24 below 80% of the private link | `small-shares`: worst drops, misses |
|---|---|---|
| No such rule | 11 | 7.6%, 0 |
| 1.05 s | 2 | 10.9%, 2 |
| 2.1 s | 2 | 11.1%, 2 |
| 1.05 s and 105 packets. It fails `SendersWithUnsynchronizedClocksDoNotCollapse`, with 0.36 for a limit of 0.4 | 2 | 7.6%, 0 |
| The same, only while the crowd's queue is below the target (that commit) | 3 | 7.6%, 0 |

The whole sweep misses 52 goals instead of 51; the new miss is in the drops of `unequal-links`. One remaining grid case is unchanged at 78%. The other two have 19 faces,
buffers of 7 and 10 ms, and 3 ms of jitter. The private face still gets 5% of its link there, probably because its jitter exceeds a quarter of the crowd's queue.

The next commit removes the rule. It is one more special case, and it cures the seed but not the kind, so the fault is open.

## Removing rules

Each of about 40 special cases was switched off alone, and most changed the cost by less than its error. Removing them together
raised it from 24.7 to 27.3 and failed 16 congestion tests, so the guess that they were independent was wrong.

| Rules | Outcome |
|---|---|
| Boost with a queue, boost of reductions, own-link exemption, loss memory of the pool, baseline from the first packets, baseline reset, repeated hidden pause, reaction to a faster link in a drain, single-packet bursts, shorter target in a crowd | Removed |
| Stall filter, overload from the link rate, end of start-up at the link rate, no detection at the target delay, comparison with other traffic, 10% limit on a crowd's random loss | Restored: each fails a test or a class that the simulator first lacked |

That leaves 94 named constants of 101. Two runs of an evolution strategy, of about 7,000 pairs each, tuned them. The first lowered the cost on
fresh seeds by 2.7, mostly through a higher delay gain. On other fresh seeds, the old and the tuned controller cost 32.2 and 26.9.

## What failed

| Attempt | Result |
|---|---|
| Discount drains during congestion loss; add loss-free periods to the baseline; extrapolate the baseline; a second, longer loss window | Each within the noise |
| Ignore the crowd's loss while the own queue is empty | `unequal-links` gains 0.13, and short buffers and simultaneous starts lose 0.30 |
| The lowest delay of 40 ms instead of one sample | FIFO cost +0.55 |
| Keep long bursts for seconds after the queue was at its target, to save router CPU time | Bursts of 14 ms overflowed a 10 ms buffer in drains too, and 35% loss was learned as random |

## Open problems

On 20 fresh seeds of each of the 15 cases, the missed goals fell from 89 to 52, and the worst stretch from 5.87 to 2.33.

- A console with a share near 150 kbit/s lost a whole window by chance and failed over to TCP, and all others followed: 39 to 49% drops in 4 of 40 runs. A face below
  100 packets/s now waits for 3 s without progress. Those seeds, no longer untuned, then have at most 16%.
- Two of 20 shared policers drop 18 and 23%. In the one examined, 60 consoles started 198 sessions, which points to TCP probes after the crowd lost its agreement. No probes while the
  pooled loss exceeds 5% gave 19%, and was not kept. Two or three consoles behind a policer drop 6 to 8%.
- On private links, `changing-rate` got slower (median 1.067 to 1.085) and so did `heavy-loss` (1.040 to 1.049). The removed reactions to a faster link
  and the removed early baseline are the likely causes; neither is confirmed.
- The slowest of 120 real consoles did not gain, although the model's did (median 1.26 to 1.08). The model lacks whatever delays it.
- The misses of `fq-codel` and `two-routers` are unchanged; see [fair-rate.md](fair-rate.md#open-problems).
- With four unsynchronized senders, the slowest face gets from 5% to over 40% of the mean, depending on the third digit of a constant. Faces that know
  the true base delay yield to those that do not. `SendersWithUnsynchronizedClocksDoNotCollapse` therefore has no margin, and neither has the return from TCP
  in `ShapedUdpTest`: of six nearly equal sets of constants, two pass both, and one of those was chosen.
- A private policer below 1 Mbit/s drops up to 25%, because a drain has only about ten packets.
