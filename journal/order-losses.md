# Where ordered service lost time

The first ordered router ([ordered-service.md](ordered-service.md)) took 1.16 to 1.18 times the ordered schedule on the main job, and a median of 1.16 in random crowds.
The goal is 1.10. Figures are simulated unless they say otherwise. Seeds and named ports are those of `bench/links/sweep_ordering.py`.

## Dividing the excess

A fetch's time is the mean time at which its bytes arrive, plus the time for which they then lie in an unfinished fetch. Summed over equal fetches, the first part depends only on
how much the ports send, and not on the order. The second is at least half of the time that the console's links need. So there are only two ways to lose: idle ports, and slow or interrupted service.

| Mean, s | Measured | Limit | Excess of slow service | Excess of idle ports |
|---|---|---|---|---|
| Main job | 62.5 | 54.4 | 5.3 | 2.8 |
| Seed 1: 2 ports, 2 crashes | 61.5 | 46.8 | 9.1 | 5.6 |
| Seed 5: 4 ports, a crash | 51.8 | 42.0 | 7.0 | 2.9 |
| Seed 7: 6 ports, hotspots, 18 times their rate | 40.9 | 29.3 | 8.7 | 3.0 |

The limit has some slow service too, so the last column is slightly too high. A chart of each console's state over time showed four causes.

1. **The last third of every crowd was shared equally.** A port that loses 3% falls behind its model. All late consoles have nearly the same deadline, so they lost their laxity
   together, and consoles without laxity are always served.
2. **Each finish left a gap.** The other consoles needed 0.3 to 0.5 s to take the free rate, which idled 3 to 5% of a small port. An admitted console needed 2 to 5 s to reach its share beside a standing queue.
3. **The gaps made attempts fail.** The load rose to 3 and more, or the router shared equally for 8 to 16 s. The released faces then sent at their old rates, and lost more than they delivered.
4. **A console's hotspot was served while its fibre waited** at another router.

## Changes

Each row removes one change from a draft that had all of them, at a load of 1.15. The cells cover 28 seeds from 1 to 31; a difference below 0.004 is noise. The first router had a mean of 1.152 on 12 of them, where the first two changes together gave 1.123.

| Without | Mean ratio: mean / median | Mean of the p99 stretch | Kept |
|---|---|---|---|
| Nothing | 1.104 / 1.092 | 1.140 | |
| Start rates | **1.120** / 1.104 | 1.157 | Yes |
| A model whose speed follows the real backlog | **1.111** / 1.100 | 1.111 | Yes |
| Progress in the sort key | 1.109 / 1.099 | 1.146 | Yes |
| The early withdrawal of a finishing console | 1.106 / 1.099 | 1.138 | Yes |
| The limit on the last admitted console | 1.105 / 1.098 | 1.139 | Yes |
| Other links that wait for a console's fastest link, and follow it | 1.105 / 1.091 | 1.120 | No |
| A second router of one link that follows the first | 1.105 / 1.095 | 1.122 | No |
| Consoles without laxity that wait for a free rate, until they are 8% late | 1.105 / 1.095 | 1.117 | No |
| Asking a lost router again after 4 s | 1.103 / 1.098 | 1.136 | No |

- **Start rates** made the rest possible. The controllers are slow only because they must guess; the router knows the share. Without gaps, the load can fall to its minimum in one step.
  That removed the descent, its three adaptive rules and two windows of utilization. One integral, the *deficit*, now raises the load and ends an attempt, and it bounds the harm of an attempt to 0.5 s of the port.
- **Wrong guess: that routers must be told to serve a console together.** It was the main suspect, but the rule that did so made the main job no faster: 1.107 with it, 1.100 without. Progress in the sort key
  does the same without a message. The commit "Remove the rule that a console's links follow its fastest one" has the code. One deadline per console was not built: the routers' queues differ, so it would not align them.
- **Wrong guess: a tolerance for lateness.** It was the first cure for cause 1, and gained nothing once the model followed the backlog.
- **A load of 1.05** instead of 1.15 gives 1.100 / 1.096 here, and takes the main job from 1.107 to 1.094. The goodput then hardly shows a port that grows, so the load rises when most waiting consoles see no queue.
- **A packet scheduler with strict priority** was designed and not built. It needs the port's rate within 1%, from below: above it, a queue forms and the controllers share equally again. And each 1% of an idle port costs
  1.8% of the main job's mean.

## Faults that the new rules exposed

| Symptom | Cause | Fix |
|---|---|---|
| After a crash, half of the consoles were without laxity for 50 s (seed 1: 1.26) | A restarted router credits a console's age at its own equal share, which is high while it has few consoles. And rates measured then bounded the deadlines for good | Debts that no lead offsets are cancelled. Only a rate above 1.25 shares bounds a deadline |
| A TCP console that was alone kept 3 shares, and delayed the others 1.4 times | Ordering now starts before it has yielded, so it seemed to have a private path | It must also fill its link |
| The last consoles were 7% late beside old consoles | The limit of old consoles ended with the last wait, before the debts were repaid | It lasts while the port is full |
| Nobody left a slowed port for 35 s | The only trial of an offer went to the served console, which declined | Waiting consoles get the trials first |
| Behind aggregation links, 27% of the bytes came from other regions, instead of 17% | With few served consoles, a trial fills its link. And a console that returned was told to wait, so it stayed away | A trial counts for the refutation, and a console then returns even to a wait: 9% |
| A port that fell to a twentieth dropped 12% of its packets, and still 7% with start rates | The router released all consoles, and took the first second for the new rate | A goodput below a third replaces the capacity, and the order continues: 2.1 to 2.6% |
| A TCP console with a private link took 1.2 to 1.47 times its fair time | Its first second was limited, so it declared that rate, had laxity as soon as it grew, and waited | It has no limit until it declares, and is served for 6 s. A wider hysteresis for all consoles cost 1% of the mean |

## Results

| | Before | After |
|---|---|---|
| Main job, seed 1, which also guided the design | 1.149 | 1.093 |
| ... excess of slow service / of idle ports, s | 5.3 / 2.8 | 1.9 / 3.2 |
| ... consoles of 130 to 300 Mbit/s | 1.51 | 1.26 |
| Random crowds: median | 1.156 (seeds 1 to 16) | 1.108 (seeds 2001 to 2100, run once, after the last change) |
| `crowd-four-ports.toml`, whose limit is 42.7 s | 43.8 s | 40.7 s; 40.6 s on real processes (one run) |

The 28 seeds of the first table had a median of 1.092. They excluded crowds of more than 170 consoles, and the design was fitted to them.
Of three tests that had been eased, two pass with their first limits again: a gain of 1.25 beside liars, and 27 s for trees. A dead router is noticed in up to 2.3 s, so that limit is 20 s, and not 19.

## What stands in the way

- **Short service.** The median is 1.085 below 6 times the ports, and 1.137 above. There a console is served for 3 to 6 s, and its first second of equal sharing weighs as much as all other losses.
- **Faults:** 1.07 without, and 1.12 with them. A restarted router that makes no offers stays partly idle for 3 to 10 s.
- **The p99 exceeds 1.20 in 10 seeds.** Nine have a load below 4 on 6 to 16 routers. The likely cause, not traced, is that waiting at two routers balances so few consoles badly.
- **Idle ports** now cost the main job more than slow service does. Each router's first consoles find other regions only after 4 to 7 s.
- **Aggregation links** have no order of their own. A waiting console that sees no queue is served, but that takes 3 s for each change.
- **Fair queueing, and crowds with only TCP,** hide the rates of the links. A console would need a turn in which to measure its link.
- **A client that overstates all its rates** takes a turn that it cannot fill, so attempts may fail. Only an overstated rate of one face is clamped.
