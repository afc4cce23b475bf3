# Scarce uplinks and caches: goals and results

These are the goals of the [request order](request-order.md), measured on commit `e165f7ee`. All figures are simulated with payload bytes omitted, unless they are marked as real.

| Goal | Result | Met |
|---|---|---|
| The five scarcity scenarios pass | p95 stretches of 1.19, 1.04, 1.23, 1.23 and 1.06, for limits of 1.25, 1.25, 1.3, 1.4 and 1.25 | Yes |
| The 17 transfer cases pass (real) | 15 pass, see [below](#transfer-cases) | No |
| The backbone scenarios are no worse than with 0.4.0 | All 13 pass, but one fetches 43% more, see [below](#backbone-scenarios) | No |
| The worst of six consoles gets 85% of its min-cut on the median of 200 graphs | 86.2%; p90 72.5% | Yes |
| It gets 70% on the worst graph | 50.8%, on seed 170 | No |
| The same with arrivals over 20 s, on 40 graphs | Median 84.7%, p90 72.2%, worst 65.7% | No |
| Rank waste stays below 0.5% | At most 0.29% on those graphs, and 0.18% in the crowds | Yes |
| Origins whose links are the bottleneck send at most 1.2 copies | 1.08 to 1.17 on six seeds of three cores and four edges | Yes |
| A site that can hold the release receives at most 1.15 copies, with peer links | 1.06 to 1.07; real 1.06 to 1.07. It was up to 1.95 [before a fix](neighbor-caches.md#peer-groups) | Yes |
| The same without peer links | 8.0 and 7.3 | No |
| A cache of a third of three releases keeps each console within 1.25 times its limit | 1.06 to 1.18 behind one full port or uplink; 1.31 and 1.23 over two routers; 1.58 and 1.71 with an idle port | In part |
| The largest gain of each kind is confirmed on real processes | [Thin uplinks, small caches and origins](request-order.md#real-processes), on earlier commits | Yes |
| `expedited_miss_outlives_its_consoles` passes | It does | Yes |
| `mesh_fault_stalls_fetch_over_one_second` passes | Two of its four seeds have gaps of 1.57 and 1.42 s | No |

## What stands in the way

- **The worst graph.** Its min-cut leads down to an edge and up again to another parent, so the edge would have to fetch what nobody has requested from it.
  [Reading ahead](neighbor-caches.md#reading-ahead) reached only 59%, and cost the median 1.6 points.
- **A site without peer links.** A console whose link is full uses one router, so each cache sees the whole release. The best of [two designs](scarce-crowds.md#the-caches-of-a-site-without-peer-links) reached 3.4 copies.
  The goal needs a consumer that sets the rates of its faces, and four sessions per console. A peer link meets it.
- **An idle port.** Slow consoles fill their gaps with misses that [take turns with the shared passes](scarce-crowds.md#results) of the fast ones. The mean is 1.04 times the limit, and p90 1.29. Making the slow consoles wait would move the delay to them.
- **The mesh.** When we last traced these seeds, the console had all of its data, and [waited for a silent path](bugs/transfers/mesh-fault-stalls-fetch-over-one-second.md) that could show a newer record. Without that wait it can install an old version.

## Backbone scenarios

One run of each on seed 1. The other seven ran on `787e7854`, and have no figure, or p99 stretches within 0.01 of those of 0.4.0.

| Scenario | Figure | 0.4.0 | Now |
|---|---|---|---|
| One edge caches half of 1 GB for 130 consoles | Copies / p99 stretch | 1.67 / 1.04 | **2.39** / 1.04 |
| A ring with small caches | Copies | 1.06 | 1.06 |
| The same with thin uplinks, one of which fails | Copies | 1.14 | 1.13 |
| A ring with thin uplinks, seeds 1 to 4, before the fix for peers | p99 stretch | 1.04 to 1.07 | 1.05 to 1.06 |
| A slow uplink beside an idle peer, seeds 1 to 4, before that fix | p99 stretch | 1.02 to 1.06 | 1.02 to 1.06 |
| Other titles share the uplink | Bytes on the uplink | 16.1 GB | 16.1 GB |

The first row is a regression that we have not fixed. Its consoles have equal links, and its uplink has room. With 0.4.0, a late console jumps to the position of the others, and all stay together.
Now it first reads what is cached. The likely cause is that the generations which arrive meanwhile are evicted before it reaches them; we did not trace it.
The same change lowered the worst stretch of consoles with *different* rates from 3.9 or more to 1.25. No small change recovered the difference:

| A quarter of the size, with 24 consoles, seed 1 | Copies |
|---|---|
| 0.4.0 | 1.69 |
| **Now** | 2.15 |
| Readers protect what they have just passed, as in 0.4.0 | 2.00 |
| The router is scarce once a console is far from the misses, even if its generation is cached | 1.98 |
| That, and pending generations go before cached ones | 2.02 |
| That router, and a console's first hit is near the latest miss | 2.01 |
| Only that first hit | 2.33 |

## Transfer cases

They ran on real processes, on three cores of a machine with a load of 100 to 300, although they need eight idle ones. Thirteen passed, and `tcp_crowd_never_reconnects_after_pause` refused to run.
We ran the three that failed once more, at a load of about 30.

| Case | Under the high load | At a load of 30 |
|---|---|---|
| `referrals_starve_consoles_behind_saturated_parent` | 1 of 30 consoles timed out, as [with 0.4.0](bugs/transfers/referrals-starve-consoles-behind-saturated-parent.md#under-cpu-contention). With six copies at once, all failed, with and without the latest changes | Passed |
| `tcp_fetch_exceeds_factor_two_under_loss` | 10 of 30 fetches were too slow | Passed, with 1 of the 1 that it allows |
| `small_fetch_exceeds_factor_two_in_burst_loss`, a known issue | 5 of 240 | Failed, with 2 of 240 for a limit of 1 |
