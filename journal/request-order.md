# Which generation a console requests next, and from whom

All figures are simulated with payload bytes omitted, unless they are marked as real.

## Problem

A console read in ascending order, and split each generation among its routers in coded shares. That failed in three ways:

| Case | What the consoles waited for | 0.4.0 |
|---|---|---|
| A cache of a sixth of the content, consoles of 50 to 400 Mbit/s | They drifted apart, and the uplink carried 7 to 9 copies | Worst stretch 3.9 to 5.0 |
| A cold restart, with consoles at all offsets | 30 different passes shared one uplink | Median stretch 1.6 |
| Four thin uplinks without peer links | Each router fetched the largest share that anyone requested, so all four carried the same generations | Worst stretch 4.0 |

## Design

A scarce router sends two sets, cached and pending. A console has one cursor per scarce router, and takes whole generations:
cached, then pending, then the next one at the cursor. [docs/forwarding.md](../docs/forwarding.md#which-generation-is-next) has the rules.

**No scheduler is needed at the router.** The cursor follows the hits (misses [now follow](scarce-crowds.md#four-thin-uplinks-and-24-consoles) the router's latest one), so a console leaves a run of its own as soon as it can share another. A run that some
console does not need loses its readers to one that all need. After a cold restart that is the run of the console which is nearest to its end, which is
the optimal order. The router learns nothing but Interests.

## Options for agreement between routers

| Option | Why not, or result |
|---|---|
| A hash gives each generation to one of the console's routers | Not built. A console with routers A and B disagrees with one that has A, B, C and D about a third of A's share, and both ask at the same moment. Writes are also scattered |
| Each router has its own permutation of blocks | Not built. Eviction predicts ascending reads, and a parent would lose all locality |
| **Ascending runs; a hash of the router's ID selects a new start when two runs meet** | A console with one router never jumps. Each router causes one run of writes |

## Steps

Eight consoles of 20 to 300 Mbit/s on four uplinks of 50 Mbit/s, 400 MB, seed 1. Each row adds to the one before.

| Step | Worst stretch | What the trace showed next |
|---|---|---|
| One set, and the selection above | 2.03 | The window of a 260 Mbit/s link queued 170 generations, or 7 s, at each uplink |
| Misses are limited to 0.75 s of the router's recent goodput | 2.37 | Worse. The link windows were now open, so 2,575 requests moved to routers that then fetched a second copy |
| No move of a waiting request to a router that lacks the generation. The path opens all routers while they are upstream-bound | 1.86 | The path closed routers whose goodput paused for one round. The requests from before the switch took 5 s to drain |
| Such routers stay open; no moves at all; requests without slices return to the selection | 1.40 | The console cancelled its backlog, and at once joined it again, because its own misses were in the router's set |
| Separate sets for cached and pending generations; joins are limited too | 1.33 | The first 3 s, in which the path finds its four routers |

Three wrong guesses cost the most time: that the selection alone would do, that a limit on misses could only help, and that one set was enough.

## When a router counts as scarce

Coded shares reach the min-cut of the butterfly, and whole generations do not, so the switch must not be permanent. The router measures the fraction of the
arriving slices that its waiting consoles take. The cells are the worst console's share of its min-cut on the first 18 random graphs.

| Rule | Mean | Median | Worst | Butterfly |
|---|---|---|---|---|
| Never: coded shares | 71.2% | 67.9% | 55.1% | 22.8 s |
| Below 60%, only if the router's own uplink is the bottleneck | 76.4% | 76.4% | 54.8% | 22.3 s |
| Below 60%, also behind a saturated parent | 76.6% | 74.8% | 64.9% | |
| Whenever the uplink has a backlog | 80.6% | 81.7% | 67.2% | |
| Below 85%, with at least two waiting consoles | 79.6% | 80.3% | 64.3% | |

We expected different runs to hurt behind a saturated parent, whose uplink they divide. That was true for one graph of 18, and the opposite for two.
The last rule fired in the butterfly's first second, before its two consoles had met. It therefore needs several evaluations in a row, and fewer with more consoles.

The limit on misses (0.3 or 0.6 s), the limit on joins (1.5 or 3 times that) and the shortest advertised run (1 or 4) each changed the mean by less than 0.5 points.

A small cache alone made a router scarce at first. That cost the butterfly with small caches its coding gain (78% of the min-cut, against at least 80%), although its two
consoles read together. A router now waits for a console that needs an uncached generation far from the other misses.

## Coded shares against uncoded disjoint ones

| Situation | Winner |
|---|---|
| Consoles of equal rates that start together and have different pairs of routers | Coding. With the reverse directions of its links throttled, the butterfly has at least 80% of its min-cut with coding, and at most 75% without. With symmetric links, whole generations also flow from one side to the other, and the stretch is 1.19 against 1.09 |
| Different rates, arrival times or numbers of routers | Uncoded. A coded share is useful only to a console that is at the same generation and wants that much of it. A whole generation is useful to every console that lacks it, at any later time |
| Repairs, and demand that moves | Coding, in both modes |

Coding across the whole content would have both advantages, but a console would have to store undecoded slices ([partial-rank.md](partial-rank.md)).

## Parents

Edges with several saturated parents split each generation, or chose the least loaded parent, so several parents fetched it. Routers now ask their parents for the same sets.
The cells are the copies that the origins send; headers cost 1.06. The equal parents are two with 40 Mbit/s, and the unequal ones three with 10 to 60 Mbit/s.

| A generation that no parent has goes to | Equal parents | Unequal parents |
|---|---|---|
| 0.4.0, seeds 1 and 2 | 1.31, 1.19 | 1.33, 1.25 |
| The highest hash, weighted by 1 / latency, seeds 1 and 2 | 1.10, 1.15 | 1.32, 1.25 |
| An unweighted hash among the parents within twice the lowest latency, seeds 1 and 2 | | 1.31, 1.24 |
| Weighted by 1 / latency³, seeds 1 to 4 | 1.12 to 1.14 | 1.16 to 1.26 |
| Weighted by the parent's announced uplink rate | 1.11 to 1.16 | 1.17 to 1.29 |
| **Weighted by that rate / latency** | 1.09 to 1.14 | 1.15 to 1.22 |
| Weighted by that rate / latency² | 1.07 to 1.18 | 1.17 to 1.26 |

Each edge measures its own latencies, so edges disagree in proportion to the weight that the latency has. The announced rate is the same for all.

A scarce edge also passes its parents' sets to its consoles, as their best misses. Together with the choice of parents, that raised the mean of 24 random graphs from 80.1% to 81.1%, and
that of the graphs with three tiers from 69% to 72%. We had expected five points.

## Trees

Frames do not align with generations, and a frame in progress occupies memory, so `FrameFetcher` keeps the order and receives the set. It skips to the next frame that the router has.
The cells are the worst stretch in smaller versions of the three cases, seed 1.

| | Small cache, 8 consoles | Cold restart, 12 consoles | Three releases, 24 consoles |
|---|---|---|---|
| 0.4.0: one jump at the start | 1.38 | 1.57 | 1.32 |
| Skipping | 1.30 | 1.36 | 1.08 |
| **And a window of twice the generations in flight plus 32, instead of at least 160** | 1.08 | 1.36 | 1.08 |
| A window of what arrived in the last 1.5 s or 0.8 s instead | 1.19, 1.14 | 1.35, 1.36 | |

No window helps the cold restart. The likely cause is the 40 MiB that each console had requested before it, which a tree cannot withdraw.
For thin uplinks to add up, the consumer must select the frame together with the router: it would need the unstarted frames as units of its set. [unordered-frames.md](unordered-frames.md) replaced this design.

## Results

| Worst stretch, seed 1 | 0.4.0 | New |
|---|---|---|
| Small cache and mixed speeds | 3.9 to 5.0 | 1.25 |
| Three releases. One cyclic pass per release fits the uplink, so the limit is the consoles' 1.04 | 2.3 to 2.6 | 1.04 |
| Cold restart, median | 1.6 | 1.12 |
| Thin uplinks | 3.96 | 1.42 |
| Worst console's share of its min-cut on 200 random graphs: median / p90 / worst. The first 24 were used for tuning | 71% / 57% / 45% | 83% / 69% / 44% |
| The same on 30 new graphs, with arrivals over 20 s | 79% / 67% / 54% | 85% / 76% / 70% |

The goals for the 200 graphs were 85% and 70%, so both are missed. The worst graph is seed 170, and the next has 56%; we have not traced it.

## Real processes

Old and new ran at the same time on two cores of a busy machine, with seeds 1 to 3. An asterisk marks a run whose emulator lagged by 5.5 to 8.1 ms, above its limit of 5 ms.

| Case | Figure | 0.4.0 | New |
|---|---|---|---|
| Four uplinks of 12 Mbit/s, six consoles, 80 MB | Worst stretch | 3.03, 2.74, 2.94* | 1.62, 1.53, 1.63* |
| A cache of a third of 100 MB, nine consoles of 25 to 80 Mbit/s | Worst stretch | 1.34, 1.28, 1.45 | 1.03, 1.04, 1.21* |
| | Copies on the uplink | 3.02, 3.24, 2.75 | 2.42, 2.46, 2.33* |
| Three parents with origin links of 12 Mbit/s, four edges | Copies from the origins | 1.32, 1.37*, 1.24* | 1.16, 1.17*, 1.18* |

## What stands in the way

- **The start.** A path needs about 3 s to find four routers, and a router up to 16 generations to notice that its consoles diverge. In fetches of 16 to 30 s, that is much of what remains.
- **Routers in series.** The random graphs with one tier reach 88%, with two 80%, and with three 72% (24 graphs). An edge learns its parent's sets a quarter of a second late per tier, and a
  router with two parents does not pull different generations through each.
- **Three routers that consoles use in pairs** must each fetch two thirds of a content uncoded, where coded halves would do.
- **A site without peer links** stores a release in every cache, because a console whose link is full uses one router.

[neighbor-caches.md](neighbor-caches.md), [scarce-crowds.md](scarce-crowds.md) and [interest-deadlines.md](interest-deadlines.md) continue from here.
