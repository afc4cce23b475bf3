# Ordered service at the size and duration of a release

[order-losses.md](order-losses.md) tuned the order on fetches of a minute. A real patch takes 20 to 40 minutes. Figures are simulated, with one run each, unless they say otherwise.
The *mean* is `ordered_mean_ratio`, and the *p99* is that of `pooled_stretch`.

## Larger and longer runs

All are `write_release.py` with its faults, before the changes below. *Rates* multiplies all rates and the size, to bound the CPU time. No fetch failed.

| Consoles | Routers | `--time-factor` | Rates | Mean | p99 |
|---|---|---|---|---|---|
| 1,243 | 14 | 0.012 | 1 | 1.14 | 1.21 |
| 3,555 | 14 | 0.02 | 0.3 | 1.11 | 1.19 |
| 1,785 in 5 zones | 66 | 0.04 | 0.2 | 1.11 | 1.20 |
| 177, for 72 minutes | 14 | 1 | 0.1 | 1.10 | 1.20 |

The first row is the size of the real run that once had a mean of 1.73. The 60 edge routers of the third refuted no overload. The 600 routers of [overflow-offers.md](overflow-offers.md) were not run again.

## The capacity fell without end

While the goodput was within 3% of the capacity, the capacity followed it. So if the consoles got less than 95% of what they declared, the router admitted less, got less, and followed again, at 0.3% per second.
Simulated links are declared exactly, and waiting consoles that see no queue repaired the rest. A jitter of 0.5 ms disables that repair. We found the loop by reading the code for rules that integrate.

With rates that are 12% too high and without idle paths, a port of 780 Mbit/s fell to 170 in 8 minutes. The table has 36 consoles with 400 MB each; its cells are the mean and `last_finish_ratio`.

| The capacity follows a lower goodput | True rates | 12% too high | 30% too high |
|---|---|---|---|
| At a minor deficit, as before | 1.028 / 1.047 | **1.257 / 1.538** | 1.105 / 1.171 |
| **Above a deficit of 0.25 s, or never** | 1.025 / 1.036 | 1.043 / 1.093 | 1.052 / 1.109 |
| The same with a tolerance of 2% | 1.024 / 1.032 | 1.033 / 1.070 | 1.047 / 1.095 |

The lower tolerance cost short crowds 0.004. Never following would end an attempt on each host that stalls for 4% of the time. The first fix still fell without end where
a tenth of the consoles declared five times their rate, so the fall is now limited to a tenth.

## A port that never settles

In a real run of 8,000 consoles, one machine lagged by 100 to 500 ms, and its routers did not order for 25 minutes. That build exported nothing about the order, so the cause is inferred.
A simulated port whose rate steps between 50 and 100% every 1.3 s behaves alike: each attempt ends with a deficit or a growth, and the router then waits for up to 128 s.

An attempt should be judged by what equal sharing achieves. So the router now measures how much the goodput varies under equal sharing, widens its tolerances by that, and raises the load instead. The table has 49 consoles with 100 MB.

| Disturbance | Mean fetch, s: before / after | Time with an order |
|---|---|---|
| The port steps between 50 and 100% | 138 / 108 | 15% / 76% |
| The port steps between 80 and 100% | 88 / 89 | 88% / 89% |
| All hosts pause for 100 to 500 ms, 40% of the time | 101 / 98 | Attempts still end after 3 s, with a growth |
| All hosts pause for 20 to 150 ms, 12% of the time | 56 / 55 | |

On real processes that stall, the rule hardly ran; [host-stalls.md](host-stalls.md) has that test and the remedy.

## Rate checks

A console behind a policer or beside other traffic declares the rate of its line, and so [waits too long](bugs/links/policed-console-finishes-late.md). A router now remembers the goodput of a served console that stays below
two thirds of its share, and serves each long fetch once to find out. It needs no message. Two of 20 consoles with 400 MB have the limit; equal shares take about 680 s.

| Their limit | The later one, s: before / after | Mean of the others, s |
|---|---|---|
| None | 669 / 667 | 354 / 357 |
| A policer of 7 on 50 Mbit/s | 1,083 / 699 | 354 / 383 |
| 43 Mbit/s of other traffic | 1,090 / 690 | 352 / 387 |
| Three CUBIC flows on 25 Mbit/s | 906 / 816 | 355 / 366 |

The reference was first the mean goodput of the served consoles. It missed the limit whenever slow consoles were served, so it is now their computed share.

## The slowest consoles at a low load

The worst seeds of `sweep_ordering.py` list 4 to 16 routers that make no offers. A chart of each console's rate showed consoles that waited at two routers for 25 s while other ports had room. They asked a third router only every 30 s,
and never while one router served them at a fifth of their link. The cells are means over 12 seeds with several routers, which guided the choice.

| Queries | Mean | p99 | Worst p99 |
|---|---|---|---|
| Every 30 s, as before | 1.127 | 1.162 | 1.42 |
| ... also while served below 60% of the link | 1.125 | 1.157 | 1.44 |
| ... and every 5 s, and the candidate gets no requests before its turn | 1.146 | 1.122 | 1.21 |
| ... and every 5 s, and only a router with room is accepted | 1.139 | 1.135 | 1.21 |
| ... and every 5 s if the service takes 15 s | 1.133 | 1.117 | 1.21 |
| ... **and if the whole wait is also at most twice the service** | 1.129 | 1.128 | 1.19 |

Both guesses about why queries cost the mean were wrong: neither the bytes that a candidate delivers nor the moves to earlier deadlines explain it. The third face also changes the console's weight in the
other routers' models, which was not tested. So the last two conditions are fitted, not derived.

## The median of short crowds

On 40 seeds, the bytes that lie in unfinished fetches cost 5.0% before a console's first wait, 2.4% between its waits, and 3.2% in a last turn below its link's rate. Nothing tried on 23 seeds beat their noise of about 0.003:

| Change | Mean |
|---|---|
| None | 1.112 |
| Declare after 6 samples of the link instead of 16 | 1.107, and 1.109 on a later build |
| ... and before the first generation | 1.109 |
| A load of 1.0 | 1.114 |
| A served console's deadline counts 0.85 instead of 0.6 | 1.110 |

## Faults that a tester found

Measured on real processes, one run each.

| Case | Before | After | Change |
|---|---|---|---|
| A router dies together with its validator, and another region has `--overflow-limit 0` | Exit 3, for an hour | 0.1 s | The validator's parents withdraw the announcement |
| Consoles cannot use an announced router of their full region. Without it, the last one takes 15 to 19 s | 52 to 65 s | 27 to 31 s | A notice lists further offers |
| Two fetches join six in the background. Equal shares take 20 s | 50 and 63 s | 19 and 20 s | Background fetches come last |

## Results

Seeds 3001 to 3100 ran once, after the last change. Their median is **1.116, which misses 1.10**, and 5 have a p99 above 1.20, at most 1.26. All five have a load of at most 4.
On 99 of them, the earlier build has a median of 1.108 and 8 such seeds, at most 1.46; this one has 1.114 and 5. The builds also differ by changes to the transport.
The main job has a mean of 1.096 and a p99 of 1.15, and had a mean of 1.093.

Not changed: consoles behind full aggregation links, routers whose uplink is the limit, crowds behind FQ-CoDel or with only TCP, and the traffic of a waiting console.
