# The goals of ordered service, and what was measured

Figures are of `e165f7ee` or `89c1cca0`, shortly before 0.5.0, unless they are marked *earlier*, or *final* for `5eb9791a`. Real runs were on an idle machine with 32 cores, except those of the old consoles.

| Goal | Measurement | Met |
|---|---|---|
| The four acceptance scenarios pass | Real, 3 runs each: the hot region and the loss of half of the routers pass. *Final*, real, seeds 1 to 3: one port has means of 55.5 to 57.1 s (limit 61.4), and four ports 36.4 to 41.0 s (42.7). The worst `fair_stretch` of four ports is 1.13, 1.18 and **1.24** (1.20) | With their own seed, 1; four ports fails with seed 3 |
| In 100 fresh seeds, the median mean is at most 1.10 times the ordered schedule | *Final*, simulated, seeds 4001 to 4100: **1.114**, and at worst 1.251 | **No** |
| Their p99 is at most 1.20 times the fair time | *Final*: 93 seeds meet it, and 94 did before. The others have 1.21 to **1.35** | **No** |
| At 8 times the ports, the mean is 1.45 times shorter than with 0.4.0 and aria2c | *Final*, real, one port, 3 seeds: 1.57 to 1.62 times shorter than with 0.4.0; the slowest console takes 92.2 to 93.1 s instead of 91.4 to 92.7. *Earlier*, real, 3 runs: 1.58 and 1.65 times, with 1.10, 1.10 and 1.41 bytes sent per byte | Yes |
| With half of all ports lost, the last console is within 1.25 times the pooled limit | Real, 100 consoles, 3 runs: 1.07 to 1.08. Simulated, 6 seeds: at most 1.09, and 1.16 if the routers restart cold | Yes |
| The same with ten times the crowd in one region | Real, 100 consoles with 300 MB, 3 runs: 1.03 to 1.04. Simulated, fetches of 20 s, 6 seeds: a mean of 1.13, and at most 1.24. *Earlier*, 20 consoles with 10 MB: **1.31** | Except for short fetches |
| At 10% loss, every console takes at most twice its loss-free time | [Simulated](promise-check.md), 3 crowds: 1.19 times that under equal sharing, and 1.53 times that in the order | Yes |
| A fetch of 1 MB takes at most 3% longer than with 0.4.0 | Real, means of 20 fetches: 0.994 to 1.004 times as long in 6 warm and 3 cold runs. Single fetches took up to 1.10 times. At a full port: 0.45 to 0.51 times | In the mean |
| The same for a fetch through a port that is not full | Real, 24 fetches of 12 MB, 6 runs: 0.999 to 1.002 times. The worst single fetch took 1.03 times | Yes |
| Consoles of 0.4.0 keep 0.9 of an equal share | Real, 3 or 12 of 24 consoles, 3 seeds each: the fair time over the time is 0.97 to 1.06 in the mean, and at least 0.93. Two of the runs were invalid by their lag | Yes |
| New consoles work with old routers | `test_rolling_upgrade.py` | Yes |
| With 10% lying or reconnecting consoles, no honest one exceeds 1.25 times its fair time | Simulated: at most 1.13 and 1.22; see below | Yes |
| A waiting console's control traffic is at most 500 B/s | Simulated: one packet per second each way with one router. With discovery, see below | **With one router only** |
| Replaced tests of equal rates are as strict, and the originals still run | *Earlier*: [test-strictness.md](test-strictness.md) | Yes |

## Lying consoles

A temporary patch made 5 of 50 simulated consoles lie, at a port of 160 Mbit/s. All liars ignored their waits. The cells cover 3 seeds.

| Lie | Mean of the honest ones, s | Their worst `fair_stretch` |
|---|---|---|
| None, and all wait | 39.3 | 1.07 |
| True declarations | 43.7 | 1.12 |
| The greatest age | 44.6 | 1.12 |
| A size of 1 byte, or the greatest size | 41.3, 42.3 | 1.08 |
| Rates of 1 kbit/s | 42.1 | 1.07 |
| Rates of 10 Gbit/s | **56.6** | 1.13 |
| An idle path | 44.2 | 1.08 |
| A new, small fetch every second | 44.5 | 1.12 |
| Honest consoles that restart every 2 s | 41.2 | 1.22 |

Overstated rates delay nobody beyond the goal, but cancel most of the order's gain. The fair time of the last row does not count the bytes that the restarts discard.

## What stands in the way

- **The median.** It is 1.068 below 6 times the ports, and 1.137 above; 1.101 without faults, and 1.114 with them. At a high load, service lasts a few seconds. A newcomer receives about 8% of its fetch (seed 7) before it has declared and
  is told to wait, and fetches of 1 MB and old consoles need that share. On 16 seeds, declaring after 6 samples instead of 16 gave 1.110 instead of 1.111.
- **The p99.** Six of the seven seeds have a load below 6. The likely cause is that [a console waits at two routers while a third has room](long-crowds.md#the-slowest-consoles-at-a-low-load).
- **A second cause of late turns** appeared in seed 21. A waiting console received single slices on a hotspot with jitter. One wrong estimate of the dispersion thus filled `LinkRateMeter`'s median, and the console declared 47 instead of 11 Mbit/s until its turn.
  It took 1.36 times its fair time. Skipping the samples of a path that gets below half of its estimate at an overloaded router cured that seed. On the 100 seeds, the median was then 1.112 and 8 instead of 6 had a p99 above 1.20, so it was not adopted.
- **Short fetches in a hot region.** Consoles start to move after about 3 s, which is a third of such a fetch.
- **Control traffic.** In a simulated zone of 357 consoles, the median waiting console sends 2.2 to 2.8 packets per second and receives 110 to 150 B/s, and 4.5 packets and 210 to 235 B/s with two links. The mean is 3 to 12 kB/s, because
  it includes the content that trials of offered routers deliver. A console starts 17 sessions per fetch. Fewer pings would detect a dead router later, and fewer offers would balance the ports later.
- **Short fetches behind a policer** [remain late](bugs/links/policed-console-finishes-late.md). Only a turn shows the policer, because equal sharing hides it.
- **Very slow ports.** One simulated zone at a fiftieth of the rates and the full duration, with ports of 5 Mbit/s and 120 consoles, had a mean of 1.53 and a p99 of 1.56. Its consoles shared a full port for 31% of their time, against 9% at faster ports. The cause was not traced.
