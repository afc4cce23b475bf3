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

## Faults that a tester found

Measured on real processes, one run each.

| Case | Before | After | Change |
|---|---|---|---|
| A router dies together with its validator, and another region has `--overflow-limit 0` | Exit 3, for an hour | 0.1 s | The validator's parents withdraw the announcement |
| Consoles cannot use an announced router of their full region. Without it, the last one takes 15 to 19 s | 52 to 65 s | 27 to 31 s | A notice lists further offers |
| Two fetches join six in the background. Equal shares take 20 s | 50 and 63 s | 19 and 20 s | Background fetches come last |
