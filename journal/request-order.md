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

**No scheduler is needed at the router.** The cursor follows the hits, so a console leaves a run of its own as soon as it can share another. A run that some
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
