# The fair rate of a crowd

Figures are simulated unless they say "measured". [bottleneck-probes.md](bottleneck-probes.md) describes what replaced it.

## Problem

With [drains and a weak fair rate](shared-bottlenecks.md), the slowest of 120 real consoles exceeded its fair time by 225 to 329%, more
than TCP's did. Traces of every controller, from real processes and from the simulator, showed these causes.

| Cause | Evidence | Change |
|---|---|---|
| Equal rates are not enough | The first console's fair time is 2 to 5 s, mostly spent at a high share. An ideal allocator that starts it 0.45 s late leaves it a remainder at 2.5 Mbit/s: about 280% by calculation | A deficit raises the weight |
| Slow convergence | A newcomer took half of the fair rate and then gained 6.5% per loop; measured, shares were equal only 3 to 5 s after the last arrival | The laws multiply the fair rate itself |
| Scheduling noise, on real processes only | 3 ms of jitter raised the target, so the crowd's queue looked empty. Newcomers resumed start-up, reached 30 shares, and then entered the competing state | Jitter now counts against leaving the crowd, and the competing minimum is at most 1.5 fair rates |
| False congestion loss, on real processes only | After the first drain, several faces took all their random loss for congestion. A reordered run of k packets counted as 1 - k gaps, which would explain it | It counts as 0 gaps |
| A second flow filled the link | It took the first flow's 10 ms bursts for link jitter, and raised its base delay by 42 ms | Jitter with regular dispersion does not raise the base delay |
| Faces behind fq_codel did not know that they share | 22 to 30% drops with 4 consoles, learned as random loss | Membership uses the peak link rate |
| Private policers formed a false crowd | The pooled loss of the slowest held all others back: stretch up to 4.7 | Without a queue, pooled loss needs a lasting agreement of 0.78 |

## What each change gains

The *cost* of a run is the sum over its goals of ln(1 + (value / goal)^2), with stretch counted above 1. Rows are sums over 4 to 16 seeds per
case, up to 100 consoles and 200 Mbit/s, each against the design of its time. Differences below about 10% are noise.

| Change | Cases | Cost without | With |
|---|---|---|---|
| Fair rate and deficit, untuned | 120 consoles; FIFO | 5.1; 23.1 | 3.7; 25.1. The FIFO's median stretch fell from 1.14 to 1.08, but its p95 queue rose from 24 to 36 ms |
| Regular dispersion bounds the link jitter | FIFO | 22.5 | 17.2 |
| A new face reports its goodput gradually | FIFO | 19.6 | 17.2 |
| Peak link rate | fq_codel | 9.0 | 4.7 |
| Bursts of 2 while the buffer is full | 5 ms buffer; many links | 9.3; 6.3 | 7.0; 3.8 |
| No weak step towards a fair rate that the faces disagree with | Unequal links | 17.9 | 13.5 |
| Pooled loss needs a lasting agreement | Private policers | 18.2 | 4.1 to 10.9 |
| Exponential instead of linear weight | 120 consoles | 3.7 | 3.3 |

The constants were then tuned by simultaneous perturbation on seeds 100 to 999, in 1,800 pairs. It moved the fair rate's part of the
pacing rate from 0.7 to 1, and the delay gain of a crowd to twice that of a lone flow.

Measured with 120 consoles and a 20 ms buffer, the slowest console's excess in percent on seeds 21 to 24:

| Design | Excess |
|---|---|
| Linear weight up to 3 | 70, 151, 168, 171 |
| Exponential weight up to 7; a higher fair rate while the crowd has no queue; a stricter test for leaving the crowd | 14, 43, 32, 303 |
| The same with a first deficit of 8 instead of 5 round trips, and a faster repayment | 12, 123, 33, 36; two medians rose from 10 to about 20 |

## What failed

| Attempt | Result |
|---|---|
| Agreement from the rate alone | A crowd that lost it in a transient never regained it: 12% drops behind a FIFO. Faces that were pulled to the fair rate also agreed falsely |
| Follow the fair rate downwards whenever the loss law is active | Fast links stayed at the rate of slow ones for 5 s |
| A joining face adopts the crowd's queueing delay | No gain |
| Scale the pooled loss by the confidence alone | Shared policers: cost 5.4 to 9.6 |
| Faces above the fair rate lose agreement behind a policer | Shared policers were taken for private ones, with 10 to 15% drops |
| Peak link rate from all samples | Private links with 5 ms of jitter formed a crowd: stretch 1.6 |
| Count 4% more than the fair rate as due, for headers | All weights drift upwards, which penalizes every later arrival |

## A saturated router

Measured with 330 private links of 5 to 50 Mbit/s on one worker. A sender that is short of CPU time builds no queue, so the receivers
kept bursts of 4 packets, which kept it short of CPU time. Machines differ between the rows.

| Design | Share of the links' capacity | Gbit/s per core |
|---|---|---|
| Before | 77 and 78% | 5.0 and 5.1 |
| A late face keeps all its tokens | 78, 94 and 96% | 5.3 to 8.8 |
| ... and a lasting lateness sets bursts of 10 ms for 2 s (chosen) | 95.5 to 95.8% in 6 runs | 7.3 to 8.2 |

## Faults that other tests found

| Fault | Change |
|---|---|
| Fetches that were killed within 0.6 s formed a crowd, and held their successors at 40% of the link | A face counts as shared only after two loop delays, or at congestion loss |
| Five consoles that just filled a router oscillated, because the crowd's gain acted on their own queues. One finished 1.7 s late | The gain falls to that of a lone flow near the link rate |
| Trials of a full router, by consoles whose links were already full, delayed its consoles by over 1 s in 3 of 14 seeds | Such a face yields: 1 of 14 |
| Behind a policer, one face stayed at 69% of the mean rate for 20 s | A surplus counts for at most 2.6 s |

## Open problems

[crowd-membership.md](crowd-membership.md) has the causes of several of these, and replaces the agreement.

- The slowest of 120 consoles arrives in the first 0.25 s on a path of over 100 ms. Its fair time is a few seconds, and the fair rate is too low
  while start-ups leave the link idle. Neighbors on short paths finish up to 90% early.
- The sum of 20 consoles behind a 500 Mbit/s `tbf` ranges from 83 to 93% of the link between virtual machines (measured). The cause is not isolated.
- Under fq_codel, a few consoles get half of a share. Two flows in one of the 1,024 queues would explain it; that is not confirmed.
- Two routers equalize their crowds only through the slope of the target delay, and can stay at 2:1 for many seconds.
- Unequal links under one router have no fair rate. Grouping faces by bottleneck was not built.
- Small links exceed 30 ms of queueing while their first consoles start.
- With four unsynchronized senders, the slowest face got under 40% of the mean for 3 of 16 clock offsets.
- `flash-crowd.toml` still has a p99 stretch of 1.10, against 1.03 in version 0.1.0. Private faces that followed a false fair rate were one cause
  in a smaller version of it, but exempting them did not move the full-size figure.
- There are 101 named constants, and some literal thresholds. The aim was 40.
