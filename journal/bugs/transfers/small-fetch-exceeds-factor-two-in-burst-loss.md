# Small fetches took more than twice as long in loss bursts

The loss sweeps showed it, and an independent model tester (routers) reproduced it as `small_fetch_exceeds_factor_two_in_burst_loss`.
Fetches of 100 kB miss the cache, over two hops with 10% loss in bursts of 8 packets. The case permits 1 of 240 above twice the loss-free 0.24 s.
Release 968c958 had 5, 7 and 3.

## Cause

Such a fetch takes a few round trips ([small fetches](../../small-fetches.md)). Our first attempt added 4 or 8 spare slices to repairs, measured 3 to 5 slow fetches, and gave up:
240 runs cannot show the gain of a change that removes one of several causes. We then simulated the case's links with thousands of seeds, and printed every packet of the slowest runs:

1. A burst outlasted the 33 dense Hellos or their Challenges, and the backoff then took up to 12 times the loss-free time.
2. A burst outlasted a series of 24 Control packets, or several series used up the budget. Each then cost a timeout.
3. Single feedback packets were lost one after another, while the router had used up its first credit.
4. A repair of a few slices fell into one burst, in two or three rounds.

## Fix

Simulated. Each row includes the previous ones.

| Change | Above 2 | Above 1.8 |
|---|---|---|
| None | 26 of 2,000 | 72 |
| Dense Hellos for 110 instead of 45 ms | 21 of 2,000 | 68 |
| Series of 64 after a loss, and three times the budget | 10 of 2,000 | 43 |
| 8 spare slices per stripe in the first repair, and 12 later | 5 of 2,000 | 22 |
| Series of 48, and the first feedback packets are series too after a loss | 2 of 3,000 | 14 |
| **Spares only after 5 consecutive lost slices, and the larger budget only for a client with loss** | 3 of 3,000 | 17 |

The last row keeps the rank waste under independent loss below 0.5%; unconditional spares wasted 16% of a single generation. Longer series before the first loss gained nothing above 2, and would cost every fetch.

The feedback series first raised the packet rate during later outages from 1.35 to 1.66 times the steady rate. We blamed the SYN probes and then reconnecting sessions, both wrongly: the repeats
counted towards the steady rate, which limits the probes. They no longer do.

## Real processes

The case still had 2 to 4 slow fetches of 240, ten times the simulated share. We blamed the machine's load, wrongly. Packet traces of real processes showed one cause in all of the 6 slowest
fetches of 480, and a second in one of them. Two simulated runs showed the others:

| Cause | Fix |
|---|---|
| Scheduling delayed two consecutive Challenges by the same 3 ms. The client took its uplink for slow, and sent its repeats 13 instead of 0.6 ms apart | The estimate counts only if no Challenges have arrived closer together, or if they have queued for 25 ms |
| An acknowledged chunk used up the bytes for copies, so an earlier, lost one waited for its timeout. Two replies to a lookup also exceeded those 600 bytes | Only unacknowledged chunks count, up to 700 bytes |
| The first feedback was lost before the client knew of any loss | A sender that still waits at its first credit one RTT later counts as a loss |
| A burst was reported in runs of fewer than 5 slices, so its repairs had no spares | Consecutive runs add up |
| After the dense Hellos, the interval jumped to 30 ms | The backoff starts from there |

| | Before | After |
|---|---|---|
| Real processes, above 2 | 7 of 480 | 0 of 480, without the last fix |
| Simulated, above 2 | 3 of 3,000 | 2 of 10,000 |

The further Hellos changed the trace of `SatelliteRouterTest`, which failed. It had failed 27 of 60 seeds before, and passed by the luck of its first ones. With a round trip of 1 s, the rate on a full link oscillates between 75 and 100%,
and a round in a trough made the path keep a second router. Such a link now counts as full for 5 rounds, and 8 of 40 seeds fail.

## Real processes still exceed the simulated share

The case failed once in a full run, so we repeated it on idle cores. Our 480 fetches above had been too few to show this.

| Version | Above 2, of 2,880 | Failed runs, of 12 |
|---|---|---|
| 0.4.0 | 4 | 0 |
| `8e658e1f` | 8 | 1 |
| `6910a610` | 7 | 2 |

These counts do not show a regression, nor exclude one. All are several times the simulated share, and we have not traced the cause. The case is an expected failure again, with its limit unchanged; more than 4 slow fetches still fail the test.

## Cost

In this setting, a client sends 17 kB instead of 8 kB, and 3.6% of its slices are not innovative. Without loss, only a first connection with a round trip above 45 ms changes: it sends up to 54 more Hellos.
A burst has no maximum length, so about 1 in 5,000 such fetches still exceeds the factor.

## Test

The case, `SmallFetchTest`, `LossBurstTest`, `UplinkEstimatorTest`, `StreamSenderTest` and `RepeatPolicy.OnlyANewClientRepeatsItsFirstCreditAfterALoss`.
