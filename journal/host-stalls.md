# Ordering on a host that stalls

## The problem

In a [run of 8,000 consoles](where-the-time-goes.md), the routers of an overloaded virtual machine did not order for 25 minutes. The [noise rule](long-crowds.md#a-port-that-never-settles) was written for that, but only simulated.

We tested it on real processes: 64 consoles fetch 30 MB each through a port of 280 Mbit/s, all on one core. SIGSTOP and SIGCONT pause the router and the emulator together, at random times.
**The rule hardly ran.** It measures the noise after 3 s of equal sharing, but an attempt starts after 1 s. With pauses for 12% of the time, the noise stayed 0 for the whole run, and with 40% for 45 s.
Each pause added to the deficit and doubled the load in the end, and each second without one looked like a growth. The router made 9 and 13 attempts instead of 1.

Pauses in the simulator gave the same picture, in 2 s per run. An oracle that never ends its attempt, at a fixed load, showed what could be gained. The cells are the mean in seconds of 48 consoles, simulated with one seed.

| Pauses | Equal shares | As it was | Oracle, load 1.05 | Oracle, load 1.3 |
|---|---|---|---|---|
| None | 45.5 | 31.8 | 31.8 | 32.6 |
| All hosts, 20 to 150 ms, 12% of the time | 54.6 | 41.2 | 38.5 | 39.1 |
| All hosts, 100 to 500 ms, 40% | 82.7 | 78.1 | 64.9 | 67.3 |
| The router and four groups of consoles independently, 10 to 100 ms, 12% | 51.5 | 37.7 | 35.6 | 36.7 |

So the noise rule's premise was wrong for stalls: they idle the port at any load, and a higher load only slows the served consoles.

## The filter

A worker reports at the start of each round of 131 ms, so a late report shows a stall. After two stalls of 10 ms within 30 s, `StallFilter` gives the controller the goodput between the stalls.
The real goodput over that one is the *availability*. It slows the model of the deadlines, and lowers the rate that the router reports to others. No rule of the controller changed.

| Estimate of the goodput (simulated, means of 4 seeds, s) | 12% | 40% | Independent | No pause, with the filter forced on |
|---|---|---|---|---|
| No filter | 39.8 | 71.8 | 36.9 | 31.1 |
| The upper quartile of 16 samples | 37.8 | 63.9 | 35.9 | 31.2 |
| **... or a rate that has lasted 2 samples, if that is higher** | 37.1 | 64.3 | 35.7 | 31.1 |
| ... or 3 samples | 37.6 | 65.4 | 35.3 | 31.1 |

- The quartile alone is late after a rise. Forced on, it cost the 18 cases of `sweep_ordering.py --ports` a median of 0.02.
- A window of 8 samples was no better, on 2 seeds. Without the availability, the mean with 40% was 4% longer, and the others were the same.
- The final filter, always on, gave 1.113 instead of 1.111 on 16 random crowds. It would also cover consoles that stall beside a quiet router, but it delays the response to a slowed port by 1.5 s, and changes every simulated trace.
- The noise rule stays, for ports whose own rate varies.

## Results

Real processes on an idle machine, three fresh seeds, with both builds side by side on separate cores. The emulator lags by design, so the testbed calls the disturbed runs invalid.

| Disturbance | Mean, s: before | After | Slowest, s: before | After |
|---|---|---|---|---|
| None | 35.6, 35.7, 36.0 | 35.9, 35.6, 35.8 | 54.8 to 55.9 | 55.3 to 56.2 |
| Pauses, 12% | 45.0, 42.7, 45.0 | 42.9, 41.3, 42.1 | 66.5 to 73.8 | 64.9 to 66.6 |
| Pauses, 40% | 80.1, 67.3, 74.8 | 68.7, 62.0, 65.7 | 105.9 to 112.3 | 100.1 to 109.1 |
| Three busy loops on the same core | 45.1, 51.1, 43.6 | 43.0, 42.3, 41.6 | 63.6 to 85.2 | 63.9 to 66.5 |

One zone of the release was simulated once per row: 8 edge routers, 237 consoles, a tenth of the rates, `--time-factor 0.1` and all faults. The routers of its four regions pause for 25, 12, 8 and 4% of the time. The limits count the pauses.

| | `ordered_mean_ratio` | p99 of `pooled_stretch` |
|---|---|---|
| No pauses | 1.114 | 1.20 |
| Pauses, before | 1.355 | 1.53 |
| Pauses, after | 1.243 | 1.36 |

## What stands in the way

- Such a zone still misses 1.15 and 1.25. Its slowest consoles belong to the region that pauses most, and receive about half of their links' rates while they are served.
- With pauses for 40% of the time, a console's rate can fall below 40 kB/s for 8 s at an idle port. The cause was not traced.
- The filter does nothing for an emulator that is overloaded while its routers are not.
