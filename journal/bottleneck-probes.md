# Finding a share from probes of the face's own bottleneck

The controller of `3e2d03f` had one fair rate per worker and took its phase from the wall clock.
[mixed-routers.md](mixed-routers.md) has its results on mixed populations. Figures are simulated and from tuning seeds, unless marked.

## Grouping

Two ways to find the flows of one bottleneck were built. With *probes alone*, a pulse encodes a rate, and each flow reads the mean from its
delay. With *signatures*, the sender also groups faces by the delays that they saw, and returns their exact mean.
These figures are from a packet-level model, without headers.

| Design | p99 stretch behind a FIFO | Note |
|---|---|---|
| Probes alone, pulse before the pause | 1.39 | 4.4% waste |
| Probes alone, pulse after the pause | 1.45 | 0.7% waste |
| ... and new flows start at the true share | 1.12 | An oracle, which showed that joining matters most |
| ... and new flows start below the sender's hint | 1.18 | |
| A later tuned design, without and with signatures | 1.32, 1.16 | Signatures stay |

Each mechanism was then removed alone. The cost sums all link classes; it is 44.2 with everything, and its noise is about 1.

| Removed | Cost |
|---|---|
| The hint for new flows | 71.0 |
| The hint for flows that loss limits | 66.1 |
| Signatures | 54.3 |
| Single packets below 70 packets/s | 49.5 |
| The larger loss margin in a buffer that has held more | 48.1 |
| The probe's own error term | 45.5 |

A deficit term, a trend weight, a baseline reset and an integrator band changed nothing or did harm, and are gone. A gain of 0.5 on the probe error
oscillates, because all flows of a link have the same error. Pulling every member of a group down slowed private policers by up to 1.6 times.
An evolution strategy tuned the constants.

## Faces over TCP

| Design | Result |
|---|---|
| The UDP controller | 1.7 to 7.1 shares: retransmission delays look like jitter |
| Follow the hint until a plateau has no queue | 10 of 30 seeds outside 0.8 to 1.2 shares. Measured among 29 others: 91 of 129 Mbit/s, because the limit never returned |
| ... and test again when the hint falls | 7 of 30 seeds. Measured: 5 of 142 Mbit/s in five valid runs, and 32 of 132 with 14% drops in a sixth |

Traces showed why that design failed. A TCP face that has starved its link leaves it underloaded for a period when its limit starts, so the first plateau is
always empty, and the face concludes that its link is private. On a router with several groups, the hint also changes by itself, and private faces tested needlessly.
Every variant trades one error for the other. *Shares* counts the misses in 30 even seeds of `minority`. *Tail* is the share of fetches above 1.25 in
32 mixtures of two shared links and three private TCP consoles.

| Variant | Shares | Tail |
|---|---|---|
| The design above | 10 | 1.4% |
| No reaction to the hint; a test after 12 s | 23 | 0.6% |
| Three periods per test | 4 | 3.0% |
| Other faces report a foreign queue, and that it has drained | 8 | 2.2% |
| ... and a TCP face sends no pulse, which its kernel would queue | 13 | 1.8% |
| ... and packets that may have waited for a retransmission do not count | 13 | 2.0% |
| ... and the first test takes two periods | 7 | 3.1% |

The last variant was then tuned and compared with the first on equal seeds, by a cost that adds stretch, unequal shares and waste.

| Cost | Seeds | First design | Foreign queue reports (kept) |
|---|---|---|---|
| `minority` | 156 | 0.051 | 0.026 |
| `mixed` | 218 | 0.141 | 0.140 |
| Two links and private TCP consoles | 286 | 0.109 | 0.116 |

On real processes, 30 consoles were then displaced three times by a BBR download. In 3 of 9 runs, one that had moved to TCP kept 4 to 7 shares, because its tests had become rare.
The time between tests now doubles instead of quadrupling, and restarts after a shared link. That passed 8 of 8 runs, and raised the tail with private TCP consoles from 1.5% to 2.0%.

The limit is information: at 500 packets/s and 4% loss, most plateaus have no packet that is free of head-of-line blocking. [A second, nearly idle
connection](tcp-sharing.md) replaced this design.

## Beside foreign TCP

The consoles' share of a link was capped at 59%, so 53 consoles beside one CUBIC flow got 0.58 shares each. The cap exists so that the queue drains when the competitor
stops. Cells are from 24 seeds per algorithm: the root mean square of the logarithm of a console's share, and the seeds below 0.5 and above 2.

| Variant | CUBIC | BBR |
|---|---|---|
| Cap 59% | 0.60; 0, 5 | 1.03; 5, 2 |
| Cap 80% | 0.61; 0, 5 | 1.03; 5, 2 |
| ... and yield only above 50% loss instead of 20% | 0.61; 0, 6 | 0.61; 1, 4 |
| Cap 85%, and lower growth constants | 0.52; 0, 4 | 0.57; 2, 2 |
| ... yield above 40%, and keep the base delay while a competitor is present | 0.56; 0, 3 | 0.67; 3, 2 |

The cap is now 85%, which raises the 53 consoles to about 0.8 shares. A high loss limit lets unconnected routers take each other for TCP: the slowest face fell
to 0.16 of the mean, so the limit is 25%, and consoles still yield to BBR flows that cause more. Keeping the base delay did not help, because a face that
joins many CUBIC flows never sees an empty queue.

That limit starved consoles beside BBR in short buffers: 0.05 and 0.07 shares in two seeds. The guess was that the BBR model is too aggressive, but the kernel's BBR
also caused about 35% loss behind a 20 ms `tbf`. Cells are from 30 seeds per algorithm: the mean absolute logarithm of a console's share, and the seeds outside 0.5 to 2.

| Change, alone unless marked | CUBIC | BBR |
|---|---|---|
| None | 0.40; 5 | 0.63; 10 |
| A: the base delay resets only if the first packets after the pause also show no decrease | 0.32; 4 | 0.63; 10 |
| Packets of the pause phase lower the base delay | 0.41; 5 | 0.61; 9 |
| The pause grows with the queue that it leaves | 0.33; 4 | 0.65; 9 |
| Yield above 50% loss | 0.40; 5 | 0.46; 6 |
| Cap 95% | 0.40; 5 | 0.61; 10 |
| B: A, yield above 40%, and assume at most 14 flows | 0.30; 3 | 0.46; 5 |
| B, and weight large rises of the queue more | 0.34; 3 | 0.56; 6 |
| B, and at most 1.4 hints, counting lost packets (kept, as 1.5) | 0.30; 4 | 0.49; 5 |

A was a bug: TCP refills the queue before the baseline, so a full queue looked like a longer route. Without the limit by the hint, the slowest face of four
unconnected routers got 0.07 to 0.24 of the mean.

Measured behind that `tbf` on an overloaded machine, in single runs of variants near B, 6 consoles beside 8 BBR flows rose from 0.31 shares to 0.48 to 0.52,
and 4 beside 20 from 0.69 to about 1. 30 beside 3 rose only from 0.28 to 0.30 to 0.45. One console beside 20 CUBIC flows took 2.4 to 13 shares in every variant, and one BBR flow
12 to 18. Longer pauses and a base delay that does not expire changed nothing there.

## Policers

The model predicted 4 to 8% waste, and whole fetches showed 17%. The model had no endpoint selection: probes of TCP and second faces
caused much of the difference. The first guess was that the loss law was too noisy, so commit `f7a3b76` has another one. It cuts its limit by a cumulative
sum test, and otherwise changes it once per period, from a baseline that is three times as long.

Cells are the mean over seeds of the worst `fair_stretch`, and the waste, at 3 Mbit/s per console.

| Design | Unequal private policers | One shared policer | One shared policer, three routers | p99 of 60 mixed seeds |
|---|---|---|---|---|
| Controller and selector of `3e2d03f` | 1.16, 8.0% | 1.09, 5.5% | 1.08, 19% | 1.48 |
| Continuous law | 1.14, 9.3% | 1.26, 17% | 1.21, 50% | 1.43 |
| Per-period law; fewer probes behind policers | 1.09, 4.6% | 1.30, 8.5% | 1.27, 20% | 1.44 |
| Continuous law; fewer probes; a later selector (kept) | 1.15, 9.0% | 1.16, 8.3% | 1.38, 15% | 1.31 |

The per-period law halves the waste of private policers. But it recovers slowly from a false cut, starves one of two flows on an 8-packet queue, and failed 15
tests. The loss target was lowered after the last row was taken.

A third design classified a policer as shared if its delivery rate varied while it dropped packets, and then followed the hint downwards. It took
private policers for shared ones (p95 1.13 to 1.32), and gained 0.01 on shared ones. Even an unconditional pull gains only 0.02 there. The cause is the start-up of a new
face, which sees no queue and reaches 4 to 9 shares for some seconds.

## Sensitivity

71 constants were varied together by factors of 1.4 to 1.6, in 36,000 pairs of runs over ten suites, and the cost was regressed on them. The guess was that constants chosen to pass
tests left much to gain. But only about eight had a clear effect, and none but the TCP face's reaction to the hint changed the cost by 2%. The target delay
rose by half, the loss target now falls with the square root of the rate, and the loss law recovers faster. A loss target of 1.5% was fairer (p95 of shared policers
1.24 against 1.30), but dropped 6 to 8% at policers and short buffers, so it is 1%.

Bursts of five packets for group members leave the mixtures unchanged (p99 1.40 without and 1.36 with, 200 seeds from 5001). On a 30 Mbit/s link their jitter hid the base delay, and the slowest of 20
faces got 0.23 of the mean. They are therefore used only while the jitter is below about 1 ms.

28 rules were then switched off in random halves, in 1,280 pairs of runs over eight suites, and singly under the tests. Almost every effect was within the noise.
Six rules that no test needed are gone: the policer classifier, three ends of start-up, the jitter weight of a probe, and the delay of a face's own goodput.
Together they moved the mean of the worst `fair_stretch` by at most 0.02 in each of six suites, with 80 seeds each. Most of the others are needed by one rare link each.

## Route changes

A route change of 40 ms left under 2% of the link in 3 of 20 seeds. The step was detected, but the running probe then returned a baseline that mixed both routes. That probe is now
discarded. A test with 16 changes per seed found two more causes: the detection was off while loss limited the face, and then while any loss was significant. It now has no such condition.

That has a cost on full ports whose hosts stall: 8 of 60 seeds from 9001 drop over 5%, against 1 of 60 from 5001 before. Requiring 70% of the link lowered the mean drops of 20 of those seeds from 3.4 to 2.1%,
and their misses from 5 to 3. That condition has not run against the other suites.

## The release on ten machines

`release-contended.toml` ran once, before the longer bursts and the more frequent tests of TCP faces. The emulator lagged, partly from steal time, so the run is invalid.
The ports were 95% busy, with 1.5% drops. UDP consoles had a `fair_stretch` of 1.14 at the median and 1.29 at p95, and TCP consoles 0.49 at the median.
The probable cause is that at 2,500 packets/s no plateau of a TCP face is free of retransmissions, so each test ends without evidence. The sweeps have lower rates, and hid that.
Routers sent 1.20 bytes per content byte; half of the traffic crossed policers.

## Open problems

- One pooled rate, as in `3e2d03f`, is fairer where a router has only one bottleneck: p99 1.07 to 1.08 against 1.10 to 1.17 on a shared link.
- Policers give no signature ([loss-law.md](loss-law.md)). Addresses are untried.
- A full port with a short buffer can stay overloaded: some faces take the others for TCP, and most get no hint. Lengthening the pause while the
  base delay falls did not help (6 of 16 seeds with host stalls above 5% drops, with and without).
- A few TCP flows beside many consoles keep the reserved 15%.
- Among full ports, consoles whose own link is full stay on a loaded router, and a console that needs that port waits longer.
- When one of three 300 Mbit/s ports falls to a twentieth, it drops 5.4% of all that it is offered, all within 1.5 s. At `cce8dda` it dropped 3.8%. The cause is unknown: the probe phase,
  the detection of competitors, and the constants of the loss law change nothing.
- A port that falls to a few packets per second and face keeps dropping, because probes and minimum rates exceed it.
