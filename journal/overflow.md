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

The cause was the probe's rate limit, not the required gain: it started at 8% of the goodput, and a distant controller could not follow it within five rounds. The first change is one condition, and is
all that consoles have with old routers. The second was not kept, because offers do the same without blind probes.

## The design

Options without numbers were not built.

| Question | Choice | Why not the others |
|---|---|---|
| The signal | Backlog over rate | The fair rate ignores sizes. A newcomer's expected finish depends on its size, and is no single number. Spare capacity is unknown for a port that was never full |
| Its distribution | Flooded on change, newest report only, 20 kB/s per link at most | Consoles that ask routers themselves need a handshake per question: 100,000 per second if a million consoles ask every 10 s. Two hops, as for busy reports, do not leave a region |
| Who draws | The router | It knows all routers, and sends nothing while the loads are equal. Its policy can change without updating consoles |
| The target | A uniformly random router, with probability 1 - its load / own load | The least loaded router would receive every region's excess. With a uniform draw, the expected flow between two routers is their difference over the router count, which equalizes all in one step |
| Add or move | Move | With a second face, a console counts in two backlogs, and the hot router keeps ten times its sessions |
| The return | The remote router offers the home region, with a probability that rises over 30 s | Probes of the home router would reach it from all consoles that have left |

## Knowing that the port is the bottleneck

This was the hard part. Without it, consoles behind full aggregation links move from region to region, and gain nothing.

| Variant | Last: hot-region, seeds 1 and 2 | Remote: shared-links, seeds 1 and 2 |
|---|---|---|
| A port is full while ordered service runs | 1.23, 1.53 (without headers) | 37%, 22% |
| An own detector: demand above 1.2 times a steady send rate. A console verifies a suspicion, but trusts a confirmation | 1.09, 1.21 | 32%, 24% |
| Offers have a budget that moves refill; no offer is followed without a measured goodput | 1.16, 1.14 | 28%, 29% |
| **A console also verifies a confirmation, if the new router has room** | 1.15, 1.15 | 6%, 9% |

- **Wrong guess: the scheduler's state would do.** It backs off after an attempt during which consoles leave, so a port with twice its demand reported room for 25 s. It also counts as full during
  the attempts that fail behind aggregation links.
- **Wrong guess: a confirmation can be trusted.** A router with only one or two aggregation links cannot tell them from its port, because they stay full when half of the consoles wait. Only a second router can.
- **Not usable: the groups of the congestion controller.** A signature encodes the mean rate at the bottleneck, so equally loaded aggregation links form one group.
- **Removed: a router that backs off when moves lower its send rate.** That test is specific, since a console that has moved still uses its aggregation link. But the send rate of a small port varies by 8%, and
  more during the scheduler's attempts, so routers with seven times their demand reported room. The budget bounds the same cost.
