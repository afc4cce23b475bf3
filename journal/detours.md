# Fetching from neighbors that are not closer

All figures are simulated with payload bytes omitted, seed 1.

## Problem

Routers used only the neighbors with the fewest hops.

| Case | p99 stretch before | With detours |
|---|---|---|
| A 10 Mbit/s parent, and a 1 Gbit/s path one hop longer | 13.0 | 1.03 |
| After a failure, the shortest path has 30 Mbit/s | 3.9 | 1.03 |
| 10 Mbit/s uplinks, and an idle peer with the content | 6.5 | 1.02 |
| The nearest parent drops full-size packets | Every fetch fails | 1.02 |

## Options

1. **Link costs from measured rates.** Not built. An unused link has no measurement, costs that follow load make routes oscillate,
   and one metric still selects one set of paths, so uplinks would not add up.
2. **A hop limit or a nonce.** Not built. Either ends forwarding loops, but not deadlock: if A and B ask each other at once, each
   merges the other's Interest into its entry and waits.
3. **Levels** (chosen). Each Interest has a (distance, budget) pair, and waits only for lower pairs. Routing stays a hop count, and
   safety does not depend on it being current. The choice among the permitted neighbors is local.

On a conflict a router could also cancel its own Interests and send them again at a lower level. Rejecting the newcomer needs no
state, and the requester always has its own next hops.

## What went wrong

- A rejected detour was reassigned as urgent demand, as a rejected Interest of a client is. One test had 76 urgent generations in
  front of a 40 Mbit/s link, and a small object waited 2 s behind them. A generation without any slice now returns to its queue.
- Request windows and decoder memory are resources that can also fill in a cycle. Generations that use only detours therefore skip the
  windows, and a stalled admission queue preempts in favor of detours. Both came from reasoning; no seed has shown either deadlock.
- Two of about 2,000 checker seeds with degraded links found a livelock. A request was moved off a slow owner, the cancellation made the
  owner acceptable again, and the generation went back to it, 100 times per second. A moved generation now has no owner.
- Two of the next 450 seeds moved requests once per second between a parent and a detour to the same saturated link, and each move
  discarded the progress there. A further move to a detour now waits 1 s, doubling up to 8 s. That alone was not enough: one of the seeds failed again
  with another trace. An entry whose last Interest is cancelled now also keeps its decoder.
- When the butterfly fell from 1.125 to 1.33, detours were the first suspect. Turning them off gave 1.32; the cause is in
  [partial-rank.md](partial-rank.md).

## Variants

The worst console's share of its min-cut on 30 graphs of `bench/baselines/random_graphs.py`:

| Variant | Median | p90 | Worst |
|---|---|---|---|
| No detours | 64.7% | 49.5% | 33.8% |
| Only for generations that are fetched at full rank | 67.8% | 52.8% | 46.2% |
| Below full rank, only through neighbors that wait less than 150 ms | 68.2% | 54.4% | 47.7% |
| **Whenever twice as fast** | 68.2% | 56.3% | 49.7% |
| The same, and detours may be answered below full rank | 68.2% | 56.3% | 50.1% |

The last row gains nothing and lets a subspace return to its sender, so detours are `verified_only`. A required speed-up of 1
instead of 2 changed the mean of 24 graphs from 71.3% to 71.0%. Detours cost the butterfly 0.01 of stretch.

## Open seed

Seed 550176 with `degraded` links violates P3: a fetch makes no progress for 12 s. Several consoles share slow links behind caches of 2 and
4 MiB, and an origin's copy is damaged. It passed or failed with each small change of the trace, so the changes above do not remove its
cause. An untested guess is that a generation waits that long for one of the few decoders.
