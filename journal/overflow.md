# Overflow: using the ports of other regions

## Problem

100 consoles of 100 Mbit/s arrived at one port of 1 Gbit/s, beside 11 idle ports. The median took 140 s, where the pooled ports allow 26 s. A console found other regions only by a goodput probe of a
random remote router, once per minute, and 6 of 146 probes succeeded. Ordered service makes probes worse: a waiting console has no goodput to compare.

## Method

Figures are simulated unless marked. `bench/links/sweep_overflow.py` has 80 consoles of about 8 Mbit/s and 20 s of content, and its seed also chooses the regions, the sizes, the arrivals and a second link.
Tuning used seeds 1 to 3. *Last* is `last_finish_ratio`, and *remote* is `remote_byte_ratio`. The two large cases are the one above, and 100 consoles with two links on 8 ports of 500 Mbit/s, of which 4 crash.

## Repairing the probe

Each row adds to the one above. Ports are shared equally. Last is the mean of two seeds here, against a fluid model without headers.

| Variant | Last: hot-region; skewed | Remote: shared-links; balanced | Large hot region: p50; p95 stretch | Large crash: last console |
|---|---|---|---|---|
| Release 0.4.0 | 2.22; 1.56 | 0.7%; 3% | over 5 | |
| **The probe starts at its maximum rate** | 1.38; 1.45 | 1.0%; 5% | 1.19; 1.72 | 76 s |
| The next probe after 4 s, doubling to 60 s | 1.27; 1.24 | 1.2%; 7% | 1.20; 1.43 | 62 s |

The cause was the probe's rate limit, not the required gain: it started at 8% of the goodput, and a distant controller could not follow it within five rounds. The first change is one condition. Behind a slow
shared link, a second flow at that rate often passes the test of 2.2, so it now applies only with routers that cannot report an overload. The second was not kept, because offers do the same without blind probes.

## The design

Options without numbers were not built.

| Question | Choice | Why not the others |
|---|---|---|
| The signal | Backlog over rate | The fair rate ignores sizes. A newcomer's expected finish depends on its size, and is no single number. Spare capacity is unknown for a port that was never full |
| Its distribution | Flooded on change, newest report only, 20 kB/s per link at most | Consoles that ask routers themselves need a handshake per question: 100,000 per second if a million consoles ask every 10 s. Two hops, as for busy reports, do not leave a region |
| Who draws | The router | It knows all routers, and sends nothing while the loads are equal. Its policy can change without updating consoles |
| The target | A uniformly random router, with probability 1 - its load / own load | The least loaded router would receive every region's excess. With a uniform draw, the expected flow between two routers is their difference over the router count, which equalizes all in one step |
| Add or move | Move | With a second face, a console counts in two backlogs, and the hot router keeps ten times its sessions |
| The return | The remote router offers the home region, with a probability that rises quadratically over 60 s | Probes of the home router would reach it from all consoles that have left. With a linear rise over 30 s, three consoles returned to a port with room for one |

## Knowing that the port is the bottleneck

This was the hard part. Without it, consoles behind full aggregation links move from region to region, and gain nothing.

| Variant | Last: hot-region, seeds 1 and 2 | Remote: shared-links, seeds 1 and 2 |
|---|---|---|
| A port is full while ordered service runs | 1.23, 1.53 (without headers) | 37%, 22% |
| An own detector: demand above 1.2 times a steady send rate. A console verifies a suspicion, but trusts a confirmation | 1.09, 1.21 | 32%, 24% |
| Offers have a budget that moves refill; no offer is followed without a measured goodput | 1.16, 1.14 | 28%, 29% |
| A console also verifies a confirmation, if the new router has room | 1.15, 1.15 | 6%, 9% |

- **Wrong guess: the scheduler's state would do.** It backs off after an attempt during which consoles leave, so a port with twice its demand reported room for 25 s. It also counts as full during
  the attempts that fail behind aggregation links.
- **Wrong guess: a confirmation can be trusted.** A router with only one or two aggregation links cannot tell them from its port, because they stay full when half of the consoles wait. Only a second router can.
- **Not usable: the groups of the congestion controller.** A signature encodes the mean rate at the bottleneck, so equally loaded aggregation links form one group.
- **Removed, and then needed: a router that backs off when moves lower its send rate.** The first form took any fall of 10% for a refutation. The send rate of a small port varies by 8%, and
  more during the scheduler's attempts, so routers with seven times their demand reported room.

The sweep's shapes then changed to fewer and larger ports. A harsher case decided the rest: 12 consoles of 4 Mbit/s on two aggregation links of 8 Mbit/s, for 100 s. *Hot* has 16 consoles at one of four ports of
20 Mbit/s. The ranges cover four seeds, and each row adds to the one above.

| Variant | Remote behind aggregation links | Last, hot |
|---|---|---|
| A refutation needs a move, a fall of a fifth and lasting demand. The gain must hold for two rounds, against the recent peak | 41-49% | 1.21-1.25 |
| A router that has refuted its overload says so, and its consoles return at any goodput. Probes start slowly again | 21-28% | 1.19-1.27 |
| **A router with room must fill the link; 2.2 times the goodput no longer suffices** | 11-23% | 1.13-1.19 |

A new face at an idle router gets no joining limit, and takes two to four shares of a shared link. Its gain is real, at its neighbors' cost. So no goodput ratio proves that the port was the bottleneck.

## Waiting at one router or at several

64 consoles list four full ports, and no router is announced, so there are no offers. The cells are the mean time for two seeds.

| A waiting path | Seed 1 | Seed 2 |
|---|---|---|
| Keeps one router, and asks another for its turn four times per wait | 44.7 s | 39.9 s |
| Keeps the routers that it has | 43.6 s | 37.5 s |
| Waits at two | 43.5 s | 37.1 s |
| Waits at four | 45.9 s | |
| Waits at two, and asks a third four times per wait | 45.2 s | 37.9 s |
| **Waits at two, and asks a third every 30 s** | 43.4 s | 37.3 s |

The guess was that fresh turns would balance the ports best. But each query is served for a moment, and changes the console's weight at its other routers; that is the likely cause, and was not traced.

## Results

The large cases, simulated with seed 1: the hot region has a stretch of 1.11 at the median and 1.23 at p95, and a Last of 1.04. After the crash, p95 is 34.9 s, and Last is 1.14.

The sweep, on seeds from 101. Its other three cases have not run on these seeds.

| Case | Last, by seed | Mean over the ordered limit | Remote |
|---|---|---|---|
| hot-region | 1.05, 1.14, 1.18, 1.12 | 1.13-1.25 | 71-84% |
| half-down | 1.05, 1.03, 1.07, 1.05 | 1.15-1.28 | 0-41% |
| skewed | 1.14, 1.09, 1.11 | 1.21-1.24 | 39-59% |
| half-restart | 1.18, 1.12, 1.13 | 1.11-1.14 | 1-7% |
| unequal-ports | **1.35**, 1.09, 1.23 | 1.15-1.29 | 62-85% |

On real processes, the large cases ran with 50 consoles of 6 Mbit/s and ports of 30 Mbit/s, and with 50 of about 12 Mbit/s and ports of 25 Mbit/s. The programs alternated on one core of a loaded machine.
A run with * exceeded the emulator's limit of lag, by 2.5 to 28 ms.

| Case and seed | Release 0.4.0: mean; last console | With overflow: mean; last console | Last |
|---|---|---|---|
| Hot region, 11 | 58.2 s; 122 s * | 28.6 s; 59 s | 1.07 |
| Hot region, 12 | 62.5 s; 127 s * | 29.0 s; 59 s * | 1.06 |
| Crash, 11 | 34.7 s; 75 s | 26.3 s; 56 s | 1.17 |
| Crash, 12 | 35.4 s; 83 s * | 25.6 s; 57 s | 1.18 |
| Crash, 13 | | 28.5 s; 61 s * | **1.254** |

These figures include the gain of ordered service.

## What stands in the way

[overflow-offers.md](overflow-offers.md) and [second-address.md](second-address.md) have the later work on these.

- **The first 4 to 7 s.** A console measures its link for 0.8 s, the router needs two more seconds for a steady rate, and the trials take two or three waves. With 20 s of content, arrivals within 2 s and a crowd that
  exactly fills all four ports, Last was 1.26 to 1.36 before the last three changes.
- **Trials behind slow aggregation links** still cross regions; see the table. A candidate that reported the probes' pulses on its path would tell a shared link from a port without taking any rate.
- **Unequal ports.** A port that was never full has no known rate, so a slow one receives as many consoles as a fast one at first.
- **A port slower than one link** looks like that link. A console that is alone there stays.
- **A router with a slow uplink reports room,** and thereby keeps its region from overflowing.
- **Not measured:** the reports of 600 routers, whose traffic is bounded by construction, and a network that mixes releases.
- **Metered links** still carry bytes while the ports are the bottleneck. A console whose unmetered link can take its whole share gains nothing from them, but the library is not told which path is metered.
- **A router has one public address,** so a console of the other address family is not referred to it. A second address needs a validator of that family, which a router's neighbors may lack.
