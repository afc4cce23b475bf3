# Taking a generation from the neighbor that has it

All figures are simulated, unless they are marked as real. A "share" is the worst console's share of its min-cut on the graphs of `bench/baselines/random_graphs.py`.

## Problem

After the first [request order](request-order.md), the origins sent up to 1.3 copies over saturated links, and the median share was 83%. Traces of every Interest showed four causes:

1. **A parent's set was nearly empty.** Its children's hash leaves it single generations, and it listed only runs of four.
2. **A router fetched from the origin what its child had,** from another parent. Detours compare latencies, and do not know what a neighbor holds.
3. **An edge with a fast link to a saturated parent never became scarce,** because the backlog was at the parent.
4. **The test for divergent consoles counted faces.** A console that probed TCP counted twice, and one that was served from cached partial results counted as unserved. That took the coding gain from a butterfly
   whose consoles start a second apart, in 3 of 6 seeds.

## Copies from the origins

Two or three cores have origin links of 10 to 50 Mbit/s, and four edges have all of them as parents. The cells are over 12 runs; headers cost 1.05.

| Design | Mean | Worst | Mean of the worst stretch |
|---|---|---|---|
| Before | 1.163 | 1.28 | 1.143 |
| Parents list single generations | 1.163 | 1.30 | 1.145 |
| Routers ask all neighbors, and use idle links to those that have a generation | 1.136 | 1.25 | 1.128 |
| **Both** | 1.120 | 1.17 | 1.110 |
| Both, but the choice is made only at the generation's turn | 1.129 | 1.21 | 1.116 |

We had expected the first change alone to do it.

## Reading ahead

A scarce router also requested, without any demand, whatever a neighbor with an idle link had and it lacked. With all nodes as receivers, that is how a swarm reaches its min-cut.

| 200 graphs, with a quicker test for divergence | Mean | Median | p90 | Worst |
|---|---|---|---|---|
| Before | 81.6% | 82.5% | 68.4% | 44% |
| **Only requested generations** | 83.7% | 85.6% | 71.7% | 52% |
| Reading ahead | 83.1% | 84.0% | 70.5% | 59% |

It helps where the min-cut leads down to an edge and up again to another parent, as in the worst graph. Elsewhere two edges read the same generations ahead over their thin links, and their common consoles can use only one.
It also sends bytes that nobody has requested, so we did not keep it. Queries every 80 ms instead of 250, and passing the children's sets on, changed the mean by less than the noise of half a point.

## Coded shares against whole generations

| When an edge with two waiting consoles is scarce | Mean share on 32 graphs | Butterfly's stretch, 4 seeds |
|---|---|---|
| After four evaluations, and only with its own backlog | 79.4% | 1.08 to 1.10 |
| Also behind a scarce parent | 80.3 to 80.9% | 1.09 to 1.11 |
| After two evaluations of half the size | 81.5% | 1.15 to 1.38 |
| At the first backlog, so that consoles hardly use coded shares | 82.4% | 1.17 to 1.32 |

Coding wins 7 to 20% where consoles have equal rates and start together. Waiting to see whether they do costs the random graphs two points, and we pay that. Each evaluation now counts (consoles - 1)², towards a
threshold of 8: two consoles get about 3 s to agree, and four diverge at once. The butterfly with a late console then keeps its coded shares in 6 of 6 seeds.

## Results

With that slower test, the 200 graphs have a mean of 82.9%, a median of 84.0%, a p90 of 70.2% and a worst graph of 54%. The goals of 85% and 70% are missed. The 147 graphs that we did not tune to went from a median of 83.3% to 84.8%.

Old and new ran alternately on real processes, on three cores of a busy machine, with seeds 1 to 3. All runs were valid.

| Copies from the origins | Before | After |
|---|---|---|
| Three cores with unequal origin links, and four edges | 1.17, 1.20, 1.17 | 1.13, 1.12, 1.11 |
| Late readers of three releases, with a cache of a third ([cache-eviction.md](cache-eviction.md)) | 1.56, 1.56, 1.57 | 1.44, 1.45, 1.44 |

## Where the rest of the min-cut goes

On 40 graphs, the worst console loses 24% of its ideal time beyond headers: 9 points in the first fifth of its generations, 11 in the next three quarters, and 3.5 in the last twentieth.
At the start, all routers fetch the same generations. At the end, a console no longer refreshed its routers' sets, because it asked only when a generation started.
It then left a request at a slow router although a fast one had cached the generation. It now also asks when one completes, and a move counts a cached generation as ready.

Each row changes one thing, and has its own set of graphs. The noise of a mean is half a point.

| Change | Graphs | Mean share without it | With it |
|---|---|---|---|
| **The rules for [thin uplinks](scarce-crowds.md#four-thin-uplinks-and-24-consoles)** | 0 to 31 | 80.8% | 81.9% |
| **Fresh sets at the end** | 40 to 139 | 84.3% | 85.1% |
| **A console with one scarce router asks its others as a router does** | 0 to 47; 48 to 111 | 81.7%; 84.1% | 82.3%; 84.0% |
| Hits that no other router has go first | 40 to 139 | 85.1% | 85.0% |
| No generation for a router that would finish last | 40 to 139 | 85.1% | 84.8% |
| A window covers 0.5 s of waiting instead of 1.5 s | 40 to 139 | 85.1% | 84.5% |
| Routers also refresh their sets when a generation completes | 40 to 139 | 85.1% | 85.1% |
| A router prefers a parent whose own parent has the generation | 0 to 39 | 81.0% | 80.8% |
| It does not split a generation among scarce parents | 0 to 39 | 81.0% | 81.2% |
| Consoles ignore the sets of their routers' parents | 0 to 39 | 81.0% | 80.8% |

We first dropped the third change, for lack of a gain. `TreeContentTest.ThinUplinksAddUp` then failed. In 3 of 12 seeds, a router with two consoles needed 27 s to notice that they diverge,
while they queued 9 s of requests there, and their other router had been scarce from 2 s on.

With the three bold changes, the 200 graphs have a mean of 83.7%, a median of 85.6%, a p90 of 72.5% and a worst graph of 53%. We tuned on 140 of them.

In the worst graph, seed 170, the min-cut leads down to an edge and up again to another parent. That edge fetches only what somebody requests from it, so only [reading ahead](#reading-ahead) helps.

## Peer groups

The use of neighbors' caches was a regression for peer groups, which a comparison of the backbone cases with 0.4.0 found; the cases passed, because their limits on copies are loose or absent.
A member took a generation from its scarce parent's cache, while the owner fetched it too. We had suspected eviction and the scattered reads of consoles, and changed one rule at a time.

| A ring of four edges with an uplink outage, seeds 3 and 4 | Copies that enter the ring |
|---|---|
| 0.4.0 | 1.18, 1.13 |
| Before | 1.35, 1.30 |
| A group's caches count together for scarcity | 1.34, 1.29 |
| Readers protect what they have just passed, as in 0.4.0 | 1.31, 1.36 |
| No use of neighbors' caches | 1.12, 1.15 |

On seeds 1 to 3, exempting every member had 1.11 to 1.15, exempting only the parents' caches 1.13 to 1.15, and **exempting the members that do not own the generation** 1.11 to 1.13.

| Copies that enter the ring | Before | After |
|---|---|---|
| The same ring, seeds 5 and 6 | 1.28, 1.32 | 1.13, 1.09 |
| Four edges that cache 35% each, 32 consoles and 300 MB, seeds 5 and 6 | 1.95, 1.93 | 1.06, 1.06 |
| Real processes: that ring with 12 consoles and 80 MB, seeds 1 to 3 | 1.44, 1.41, 1.16 | 1.06, 1.07, 1.07 |

Old and new processes ran at the same time on three cores of a busy machine, and all runs were valid. The stretch did not change. The test is `MembersDoNotBypassTheOwnerForTheCacheOfAScarceParent`.
