# Where the time goes

Every testbed report prints these figures; [testbed-reports.md](../docs/testbed-reports.md#where-the-time-goes) defines them. This page has them after each big change.

## 0.4.0 (`342685e3`)

The unscaled release would have cost about 1,500 core-hours, so two runs covered its two dimensions. Each ran once, on real processes with emulated links, on shared virtual
machines with 8 AMD EPYC cores. Both had cold caches, full ports and faults at the peak. **Both exceeded the limit of 5 ms of lag, so they are invalid, and their times are probably too long.**
No output was wrong or partial. The reports had no such table yet, so scripts derived it.

| | All nodes, small patch | Real patch and rates, few nodes |
|---|---|---|
| Scenario | `write_rehearsal.py --percent 100 --seed 7`: 4% of the real rates | Arrivals over 20 minutes; two ports of 900 Mbit/s per region |
| Consoles / routers / machines | 84,000 / 600 / 210 | 600 / 18 / 10 |
| Patch | 10.8 MB | 6 GB |
| Unfinished fetches | 0 | 4, when the scenario ended at 2,900 s |
| **Last console: measured / limit** (1) | 137 s / 115 s | Over 2,900 s / 2,832 s |
| **Mean fetch: measured / limit** (2) | 64 s / 46 s = 1.40 | 1,603 s / 1,144 s = 1.40 |
| Origins have sent 50% / 90% / 99% of their bytes | 16 / 56 / 81 s | 330 / 966 / 1,036 s |
| Consoles have finished: 50% / 90% / last | 70 / 89 / 137 s | 1,967 / 2,375 / over 2,900 s |
| Machines with consoles have finished: 50% / 90% / last | 104 / 118 / 137 s | 2,648 s / the last two over 2,900 s |
| One fetch: median / p99 | 59 / 92 s | 1,578 / 2,566 s |
| `fair_stretch` p50 / p99 | 1.12 / 1.31 | 1.06 / 1.33 |
| ... on the machines within the limit of lag | 1.11 / 1.20 (16,614 consoles) | 1.06 / 1.21 (362) |
| A fetch's time: at the rate of its own links | 50% | 37% |
| ... **waiting for its share of a full port or aggregation link** | **40%** | **58%** |
| ... headers and everything else | 10% | 5% |
| Machines up to the 90%: user / kernel, mostly sending / disk / withheld by the host / idle | 24 / 11 / 0 / 5 / 59% | 16 / 9 / 0 / 8 / 66% |
| The routers' and origins' part of the CPU time; the rest is consoles and emulator | 25% | 29% |
| Ports busy up to the 90% | 74% | 90% |
| Verified Gbit/s per router core | 0.52 | 1.9 |
| Bytes sent per content byte; rank waste | 1.114; 0.25% | 1.099; 0.005% |
| p99 lag; machines above the limits | 15 ms; 171 of 210 | 14 ms; 5 of 10 |

1. The last finish by the fair time, which has loss and faults, but no headers.
2. A fluid model of deadline and laxity on the consoles of 8 regions, with headers and loss, but without faults and aggregation links. Equal shares give 60 s and 1,645 s in that model.

**Why the last were last.** They had the slowest links. At least 70% of the last 1% in the first run were `dsl` consoles, and those in the second had one link of about 30 Mbit/s.
The worst 1% by `fair_stretch` ran on lagging machines: a median of 28 and 20 ms, against 7 and 4 ms overall. In the first run, 31% of them were behind small caches, which served 1% of the consoles.

**Conclusion.** The machines were mostly idle, and the first run's last console was within 1.2 times its limit. Consoles mostly waited for each other, so the coordination had to change:
see [ordered-service.md](ordered-service.md). In the second run, metered hotspots also carried 1.2 of 3.8 TB, although the ports were the bottleneck.

## With ordered service and overflow (`e3f4739f`), simulated

`write_release.py 32-cores`, seed 1, once, with `simulate --batch-input` and without payload bytes: 603 consoles fetch 240 MB through 12 ports of 850 Mbit/s. No fetch failed.

| | Measured | Limit | Ratio |
|---|---|---|---|
| First arrival to last console | 167 s | 163 s, pooled fair | 1.03 |
| Mean fetch | 63.7 s | 54.4 s, ordered; equal shares need 78.8 s | **1.17** |
| p99 of `pooled_stretch` | | | 1.18 |

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 24 s | 66 s | 95 s | |
| First byte | 24 s | 66 s | 95 s | 0.14 / 0.92 s |
| Half | 79 s | 122 s | 137 s | 47 / 85 s |
| Installed | 103 s | 139 s | 168 s | 65 / 107 s |

Up to the 90%, consoles received at the rate of their own links for 44% of their time, waited in their router's order for 30%, and were below their rate at a full port for 24%. Faults took 1.2%, and all else 1.1%.
The ports were full for 86% of that time. Routers sent 1.089 bytes per content byte, 31% of the consoles' bytes came from other regions, and 16% crossed metered links.

**Why the last were last.** Six of the last seven were `dsl` consoles. They arrived 55 s later than the mean, and their own links needed 29 s more.

**What is left.** The 24% is service at less than a console's rate, which the ordered schedule hardly has. The consoles with 130 to 300 Mbit/s are furthest from their limit, at 1.56 times; `tcp` has 1.26, `cable` 1.24, `dual` 1.15 and `dsl` 1.02.

Just before overflow existed, ordering made a skewed crowd's tail worse. On a quarter of the consoles with 60 MB, the last one needed 72 s (simulated), against 53 s with the equal shares of 0.4.0 (real processes, invalid by lag) and a limit of 41 s.

## The same job on real processes (`364aa3c4`)

`write_release.py 32-cores --without-limits` with `run --threads 20 --realtime`, on an otherwise idle virtual machine with 32 AMD EPYC cores. This is **not the full size**: it has
the real rates and faults, but 603 consoles and 240 MB. Seed 1 ran three times alternately with 0.4.0. All six runs were valid, and no fetch failed.
The limits are [fluid schedules](crowd-limits.md) over all usable ports, with headers, loss and the faults.

| | Limit | 0.4.0 | Ordered service and overflow |
|---|---|---|---|
| Mean fetch, s | 54.4 | 79.6, 80.0, 84.8 | 62.9, 64.3, 63.1 |
| ... over the ordered schedule | | 1.46, 1.47, 1.56 | **1.16, 1.18, 1.16** |
| First arrival to last console, s | 163 | 195, 198, 214 | 165, 166, 166 |
| p99 of a fetch over its pooled fair time | | 1.97, 2.07, 2.38 | 1.17, 1.21, 1.20 |
| Bytes sent per content byte | | 1.098, 1.095, 1.088 | 1.088 in each |
| Bytes over metered links | | 24 to 26% | 15 to 16% |
| Bytes from other regions | | 13 to 17% | 30 to 31% |
| Verified Gbit/s per router core | | 1.76, 1.82, 1.82 | 2.19, 2.12, 2.13 |
| Verified Gbit/s per core, with the emulator | | 0.46 to 0.48 | 0.62 to 0.63 |
| p99 lag, ms | 5 | 3.7, 1.3, 0.8 | 0.8, 0.9, 0.8 |

The rest is from the worst of the three new runs.

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 24 s | 66 s | 95 s | |
| First byte | 24 s | 66 s | 95 s | 0.15 / 0.95 s |
| Half | 79 s | 121 s | 139 s | 46 / 83 s |
| Installed | 104 s | 140 s | 166 s | 66 / 108 s |
| Routers' caches filled | 26 s | 38 s | 81 s | |

| Up to the 90% | |
|---|---|
| Consoles received at the rate of their own links | 43.5% of their time; 44.5% in the best run |
| ... waited in their router's order | 28.8%; 33.0% |
| ... **were below their rate at a full port** | **25.3%; 20.3%** |
| ... waited for a router that was down / fetching / anything else | 1.1 / 0.3 / 1.1% |
| Ports were full | 84% |
| Cores: user / kernel / disk / withheld by the host / idle | 26.7 / 11.0 / 0 / 0.4 / 62.0% |
| CPU time of the whole run: nodes / emulator and consoles | 565 / 1,299 s |

**Why the last were last.** The tail is 26 s. Six of the last seven were `dsl` consoles, which arrived 50 s later than the mean and whose own links needed 29 s more.

**Conclusion.** The simulation predicted the mean within 1.3%. Machines are still mostly idle, and the last console is within 2% of its limit, so only the order can gain more:
the goal for the mean is 1.10, and the better run is the one in which more of the waiting was in the order. Routers serve 2.1 Gbit/s per core here and 6.4 under a saturating load,
so twelve lightly loaded routers remain the expensive case. At 0.62 Gbit/s per core, 480 TB would cost about 1,700 core-hours (extrapolated), against a goal of 900.

## With start rates (`e01897cc`), simulated

The same job, seed 1, once. [order-losses.md](order-losses.md) has the changes. No fetch failed.

| | Measured | Limit | Ratio |
|---|---|---|---|
| First arrival to last console | 171 s | 163 s | 1.05 |
| Mean fetch | 59.5 s | 54.4 s | **1.093** |
| p99 of `pooled_stretch` | | | 1.18 |

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 24 s | 66 s | 95 s | |
| Half | 78 s | 125 s | 139 s | 48 / 86 s |
| Installed | 93 s | 140 s | 171 s | 62 / 105 s |

Up to the 90%, consoles received at the rate of their own links for 47% of their time, waited in the order for 43%, and were below their rate at a full port for **9%**. All else took 1.3%.
Routers sent 1.087 bytes per content byte, 30% of the consoles' bytes came from other regions, and 12% crossed metered links. Six of the last seven were `dsl` consoles that arrived 56 s later than the mean.

## Real processes on a new seed (`999d0b5d`)

`write_release.py 32-cores --without-limits --seed 7` with `run --threads 20 --realtime`, three times alternately with 0.4.0, on an idle virtual machine with 32 AMD EPYC cores without AVX-512.
All six runs were valid, and no fetch failed. Seed 1 had guided the design. On it, three valid real runs of `0d483f99`, not alternated, had a mean ratio of 1.086 to 1.093, a last console at 1.03 to 1.04, and 0.82 Gbit/s per core.

| | Limit | 0.4.0 | `999d0b5d` |
|---|---|---|---|
| Mean fetch, s | 54.8 | 82.6, 83.9, 81.6 | 59.5, 59.5, 59.6 |
| ... over the ordered schedule | | 1.51, 1.53, 1.49 | **1.085, 1.085, 1.088** |
| First arrival to last console, s | 148.6 | 193, 197, 192 | 157, 158, 159 |
| p99 of a fetch over its pooled fair time | | 2.10, 2.17, 2.06 | 1.16, 1.14, 1.14 |
| Bytes sent per content byte | | 1.089 | 1.087 |
| Bytes over metered links / from other regions | | 26% / 8% | 12% / 20% |
| Verified Gbit/s per router core | | 1.75, 1.79, 1.82 | 3.85, 3.85, 3.87 |
| Verified Gbit/s per core, with the emulator | | 0.48, 0.49, 0.50 | 1.09, 1.09, 1.10 |
| p99 lag, ms | 5 | 1.9, 0.7, 0.8 | 0.6 in each |

The rest is from the run with the worst mean.

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 22 s | 68 s | 95 s | |
| First byte | 22 s | 68 s | 95 s | 0.15 / 0.79 s |
| Half | 78 s | 124 s | 134 s | 48 / 76 s |
| Installed | 93 s | 138 s | 159 s | 63 / 99 s |
| Routers' caches filled | 50 s | 76 s | 87 s | |

| Up to the 90% | |
|---|---|
| Consoles received at the rate of their own links | 46.7% of their time |
| ... waited in their router's order | 42.8% |
| ... were below their rate at a full port | 9.0% |
| ... waited for a router that was down / fetching / anything else | 0.6 / 0.2 / 0.7% |
| Ports were full | 85% |
| Cores: user / kernel / disk / withheld by the host / idle | 13.9 / 6.5 / 0 / 0 / 79.6% |
| CPU time of the whole run: nodes / emulator and consoles | 312 / 737 s |

**Why the last were last.** The tail is 21 s. Five of the last seven were `dsl` consoles. The seven arrived 45 s later than the mean, and their own links needed 31 s more.

**Conclusion.** The gain holds on a seed that nothing was tuned to. At 1.09 Gbit/s per core, 480 TB would cost about 980 core-hours of CPU time (extrapolated).

`3eb285b3` was not part of this comparison. It has no discovery, TCP or `run`, so it needs `--static-consoles` for all versions ([release-run.md](../docs/release-run.md#on-one-machine)).
One trial with 72 consoles and 24 MB was valid, and no fetch failed; its mean was 2.24 times the ordered schedule's, and it sent 1.77 bytes per content byte.

## A tenth of the release (`8e658e1f`), invalid

`run_release.py shard tenth`, seed 1, once, on real processes on 32 shared virtual machines with 8 cores: 8,000 consoles fetched **6 GB** each through 71 routers, 48 TB in all, of which 6.4 TB crossed between machines.
No fetch failed, and no byte was wrong. **The run is invalid**: its p99 lag was 65 ms (limit 5), and it lost 0.26% of the packets between machines (limit 0.1%). 31 of the 32 shards exceeded a limit.

| | Measured | Limit | Ratio | Goal |
|---|---|---|---|---|
| Mean fetch | 1,566 s | 1,309 s, ordered; equal shares need 1,884 s | **1.196** | 1.15 |
| p99 of a fetch over its pooled fair time | | | **1.59** | 1.25 |
| First arrival to last console | 5,130 s | 4,092 s | 1.25 | |

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 610 s | 1,701 s | 2,400 s | |
| First byte | 611 s | 1,701 s | 2,400 s | 0.18 / 1.1 s |
| Half | 1,932 s | 3,207 s | 4,643 s | 1,154 / 2,487 s |
| Installed | 2,353 s | 3,700 s | 5,130 s | 1,557 / 3,326 s |
| Routers' caches filled | 1,229 s | 1,715 s | 2,580 s | |
| Machines' fetches installed | 4,014 s | 4,519 s | 5,130 s | |

| Up to the 90% | |
|---|---|
| Consoles received at the rate of their own links | 44.3% of their time |
| ... waited in their router's order | 37.0% |
| ... were below their rate at a full port | 13.0% |
| ... waited for a router that was down / fetching / anything else | 0.2 / 0.6 / 4.8% |
| Ports were full | 66% |
| Cores: user / kernel / disk / **withheld by the host** / idle | 28.6 / 16.2 / 0 / **13.3** / 41.8% |
| CPU time: nodes / emulator and consoles | 28 / 83 hours; 3.8 Gbit/s per router core, and 0.96 per core in all |
| Bytes sent per content byte; over metered links; from other regions | 1.093; 13.5%; 10.4% |
| Copies that the origins sent, to 7 backbone routers | 8.1 |

**Why the last were last.** The tail is 1,430 s. The 80 worst fetches by their fair time all ran on the three machines with the most lag, and so did 66 of the last 80. Each of those ran the busiest region of its zone.

| p99 lag of the zone's busiest machine, ms | 9 | 11 | 23 | 82 | 105 | 151 | 197 | 310 |
|---|---|---|---|---|---|---|---|---|
| The zone's mean over its ordered schedule | 1.14 | 1.10 | 1.15 | 1.17 | 1.15 | 1.29 | 1.22 | 1.36 |
| Its p99 over the pooled fair time | 1.40 | 1.29 | 1.34 | 1.39 | 1.42 | 1.60 | 1.66 | 2.02 |

No zone met the limit of the p99, and none was valid, so the run does not show whether the design would.

**A state that sustained itself.** The host withheld 45% of one machine's CPU time for about 200 s. The machine then lagged by 60 to 700 ms for more than 38 minutes, with little steal. Its consoles spent 1 to 2% of that time in an order, against 38 to 58% on a similar machine. The router
that we inspected used a whole core, had 247 active fetches, and sent 12 to 28% more than its port carried. The machine used about twice its earlier CPU time per byte, which kept the lag high.
[The rule for noisy ports](long-crowds.md) followed from this, and has run only in simulations and on idle machines.

**Conclusion.** Nothing broke in 85 minutes with 6 GB, and the mean was 17% below the limit of equal sharing. A valid run needs machines without steal, or fewer consoles on the busiest ones.

## All nodes of the release (`5eb9791a`), invalid

`run_release.py shard all-nodes --timeout 480`, seed 1, once, on real processes on 240 shared virtual machines with 8 cores: 80,100 consoles fetched **420 MB** each at their real rates, through 600 routers from 4 origins.
They installed 33.3 TB, at up to 1.13 Tbit/s over 10 s, and 5.6 TB crossed between machines. No byte was wrong, no node exited, and no fetch ended with an error, but **832 fetches were unfinished** at 480 s.
**The run is invalid**: its p99 lag was 180 ms (limit 5), and it lost 1.2% of the packets (limit 0.1%). Every shard exceeded a limit.

| | Measured | Limit | Ratio | Goal |
|---|---|---|---|---|
| Mean fetch, with each unfinished one cut off at 480 s | Over 124.9 s | 91.6 s, ordered; equal shares need 132.2 s | **Over 1.36** | 1.15 |
| p99 of a fetch over its pooled fair time | | | **Unfinished**; p95 is 1.60 | 1.25 |
| First arrival to last console | Over 480 s | 291 s | Over 1.65 | |

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 42 s | 119 s | 168 s | |
| First byte | 42 s | 119 s | 187 s | 0.19 / 2.9 s |
| Half | 147 s | 251 s | Unfinished | 97 / 355 s |
| Installed | 177 s | 281 s | Unfinished | 126 s / unfinished |
| Routers' caches filled | 68 s | 144 s | 310 s | |
| Machines' fetches installed | 306 s | 342 s | Unfinished | |

| Up to the 90% | |
|---|---|
| Consoles received at the rate of their own links | 39.2% of their time |
| ... waited in their router's order | 42.1% |
| ... were below their rate at a full port | 7.4% |
| ... waited for a router that was down / fetching / anything else | 0.4 / 2.3 / 8.5% |
| Ports were full | 41% |
| Cores: user / kernel / disk / withheld by the host / idle | 30.8 / 19.2 / 0 / 8.4 / 41.5% |
| CPU time: nodes / emulator and consoles | 22 / 52 hours; 3.4 Gbit/s per router core, and 1.01 per core in all |
| Bytes sent per content byte; over metered links; from other regions | 1.112; 13.6%; 12.6% |
| Copies that the origins sent, to 10 core routers | 43.7 |

**Why the last were last.** All unfinished fetches ran on four machines, whose hosts withheld 37 to 56% of their CPU time; the median machine lost 4%. Their emulators lagged by about 3 s.
Three of them had been among the fastest 24 of 256 in the probe three minutes earlier, and so had got the busiest regions.

The other 56 zones, in four groups by the lag of their worst machine, with the median and the range:

| p99 lag, ms | 35-82 | 92-260 | 264-537 | 570-1,879 |
|---|---|---|---|---|
| The zone's mean over its ordered schedule | 1.27 (1.23-1.35) | 1.29 (1.21-1.33) | 1.30 (1.26-1.38) | 1.38 (1.30-1.51) |
| Its p99 over the pooled fair time | 1.59 (1.51-1.73) | 1.65 (1.45-1.90) | 1.70 (1.50-1.90) | 1.99 (1.67-2.47) |
| Its last console, s | 312 | 317 | 330 | 359 |

**Conclusion.** Discovery, ordering and overflow ran with all nodes, and no zone met either goal. The ratio rises only slowly with the lag, so we cannot claim that lag explains the whole gap to the 1.09 of one machine.
Ports were full for 41% of the time, against 85% there, while consoles waited in an order for 42% of theirs. Routers may thus admit too few consoles on a noisy path; that is a guess, and was not tested.
The origins sent 4.4 copies per core router, against 1.2 in the tenth, and we did not trace that either.

One zone of it, simulated once with 240 MB (`all-nodes --zones 1 --time-factor 0.04`, 1,335 consoles), has a mean ratio of **1.06**, a p99 of 1.11 and ports that are full for 86%. Four such zones on 16 machines had 1.18 to 1.21.
So the size of a zone does not cause the gap. That leaves what this simulation lacks: lag, loss between machines, the routers' finite speed, and overflow between zones.

## The final commit on 32 cores (`5eb9791a`)

Real processes with `run --threads 20 --realtime`, on an idle virtual machine with 32 AMD EPYC cores without AVX-512. Seed 47 had never run. All twelve runs were valid, and no fetch failed.

### Beside `3eb285b3` and 0.4.0

`write_release.py 32-cores --static-consoles --time-factor 0.01 --without-limits --timeout 130` with `compare_releases.py`, three times alternately. `3eb285b3` has no discovery, so in all versions each of the 603 consoles is a
`rankcast fetch` process that lists its region's routers, and the limits count only those. The patch has 60 MB, a quarter of the preset's, and the outputs were in tmpfs.

| | Limit | `3eb285b3` | 0.4.0 (`342685e3`) | `5eb9791a` |
|---|---|---|---|---|
| Mean fetch, s | 15.2; equal shares need 22.6 | 31.5, 31.1, 30.4 | 32.4, 32.0, 31.6 | 18.8, 18.8, 18.9 |
| ... over the ordered schedule | | 2.07, 2.05, 2.01 | 2.13, 2.11, 2.08 | **1.24, 1.24, 1.24** |
| First arrival to last console, s | 51.2 | 74.3, 75.8, 74.4 | 62.8, 65.1, 64.0 | 57.9, 59.6, 57.7 |
| p99 of a fetch over its pooled fair time | | 2.23, 2.24, 2.33 | 1.94, 1.90, 1.87 | 1.24, 1.28, 1.25 |
| Bytes sent per content byte | | 1.095, 1.112, 1.128 | 1.227, 1.237, 1.213 | 1.086, 1.087, 1.087 |
| Bytes over metered links | | 16% | 23% | 14% |
| Verified Gbit/s per router core | | 2.46, 2.53, 2.45 | 2.04, 2.01, 2.04 | 2.93, 2.96, 3.08 |
| p99 lag, ms | 5 | 1.0, 0.6, 0.3 | 0.7, 0.4, 0.4 | 0.4, 0.4, 0.3 |

The rest is from the first round.

| | `3eb285b3` | 0.4.0 | `5eb9791a` |
|---|---|---|---|
| Installed: 50% / 90% / last, s | 35 / 63 / 74 | 40 / 59 / 63 | 27 / 43 / 58 |
| One fetch: median / p99, s | 27 / 67 | 32 / 57 | 16 / 46 |
| Up to the 90%, consoles received at the rate of their own links | 21% | 21% | 35% |
| ... waited at a full port, in an order or not | 38% | 32% | 45% |
| ... waited for a router that was down / fetching / anything else | 3 / 6 / 32% | 3 / 6 / 37% | 4 / 5 / 11% |
| Ports were full | 27% | 29% | 51% |
| Cores: user / kernel / withheld by the host / idle | 23 / 48 / 2 / 28% | 39 / 46 / 2 / 13% | 28 / 38 / 1 / 34% |
| The last seven: `dsl` consoles; their largest excess over the mean | 7; 20 s at a full port | 6; arrived 11 s later | 4; 17 s at a full port |

**The machine was busy, which probably overstates the gain.** 603 processes left 13 to 16% of the cores idle with 0.4.0, whose ports were seldom full, so its consoles and routers probably also waited for a core.
With `hash_sink` consoles and 240 MB, [0.4.0 had 1.51](#real-processes-on-a-new-seed-999d0b5d). Here it is no better than `3eb285b3` in the mean, only in the tail.
The final commit misses 1.15 on this job. Its fetches last 19 s, so the product's timers weigh three times more than below. A process does not report its waiting in an order, so the table cannot separate that.

### The whole job

`write_release.py 32-cores --without-limits`, with discovery, TCP and 240 MB, three times, not alternated.

| | Limit | Runs | Ratio |
|---|---|---|---|
| Mean fetch, s | 54.5; equal shares need 79.8 | 59.3, 59.4, 59.2 | **1.087, 1.089, 1.086** |
| First arrival to last console, s | 159.7 | 164.7, 164.8, 165.9 | 1.03, 1.03, 1.04 |
| p99 of a fetch over its pooled fair time | | | 1.13, 1.13, 1.12 |
| Verified Gbit/s per router core; per core in all | | 3.64, 3.69, 3.63; 1.01, 1.04, 1.02 | |

The rest is from the run with the worst mean.

| Phase | 50% | 90% | Last | One fetch: median / p99 |
|---|---|---|---|---|
| Arrived | 24 s | 67 s | 95 s | |
| First byte | 25 s | 67 s | 95 s | 0.15 / 0.91 s |
| Half | 80 s | 126 s | 136 s | 47 / 77 s |
| Installed | 93 s | 140 s | 165 s | 62 / 95 s |
| Routers' caches filled | 45 s | 76 s | 82 s | |

| Up to the 90% | |
|---|---|
| Consoles received at the rate of their own links | 46.2% of their time |
| ... waited in their router's order | 43.4% |
| ... were below their rate at a full port | 9.0% |
| ... waited for a router that was down / fetching / anything else | 0.6 / 0.2 / 0.6% |
| Ports were full | 84% |
| Cores: user / kernel / disk / withheld by the host / idle | 14.9 / 6.5 / 0 / 0 / 78.6% |
| CPU time of the whole run: nodes / emulator and consoles | 329 / 785 s |

**Why the last were last.** The tail is 25 s. All of the last seven were `dsl` consoles. They arrived 50 s later than the mean, and their own links needed 32 s more.

**Conclusion.** The ratios equal those of `999d0b5d`. The CPU time per byte is about 6% higher, on another machine and seed, so we cannot say whether the code causes that. The goal of 1.4 Gbit/s per core is missed.

## How the report divides a fetch's time

A fetch is recorded in up to 64 intervals. Each interval's time goes to these uses, in this order:

| Use | Measurement |
|---|---|
| Verifying and installing | From the last slice to the end |
| Receiving at the rate of its own links | Received bytes / the capacity of its access links without `backup`. It includes headers and waste |
| Waiting in its router's order | The client's own state, sampled every 0.5 s |
| Waiting for the name and the first byte | The rest of the time before the first slice |
| Its router was down or cut off | The router was crashed or paused, or had no path to an origin |
| Its shared link, or its router's port, was full | The link transmitted 90% of its capacity in those 0.5 s |
| Its router was fetching | The router's PIT was not empty, for any client |
| Anything else | Such as congestion control, a fault of the client, or a busy CPU |

Each of the last four takes the share of the remaining time in which its condition held. Several routers count by the bytes that each delivered to the client.
A condition need not have caused the wait.
