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

## Starvation in admission queues

Seed 550176 with `degraded` links violated P3: a fetch made no progress for 12 s. One origin link delivers about one generation per
second to four consoles, through routers with 4 or 8 decoders. It was no deadlock. The link stayed busy, but its router admitted one
console's whole backlog before generations that the other routers had requested repeatedly.

Routers cancel and repeat an Interest at each move and preemption. Each repeat advanced their face's round in the parent's admission
queue, while the console that never cancelled kept its rounds. A withdrawn entry now refunds its turn
(`OverloadTest.WithdrawnInterestsDoNotUseAdmissionTurns`).

The seed passes with the refund, but unrelated timing changes also make it pass. A better test is its scenario
(`check --first-seed 550176 --seeds 1 --print degraded`) with the `degraded` rates narrowed to `[2, 3]`, under `simulate --seed 1` to
`--seed 36`. **It shows that the refund does not end such timeouts.** Over 60 seeds, 37 runs fail without it and 30 with it,
a difference that could be noise.

| Variant, with the refund unless noted | Runs of 36 with a timeout |
|---|---|
| No refund | 20 |
| **Only the refund** | 17 |
| No preemption for detours while slices arrive | 17 |
| No preemption at all while slices arrive | 22 |
| A withdrawn entry keeps its round for 5 s | 15 |
| Consoles do not reconnect during a stall | 13 |
| A router with queued entries rejects detours that need a decoder | 13 |
| No detours for speed | 12 |
| Routers do not move requests | 9 |
| No detours for speed, and no owners | 8 |
| Kept rounds instead of the refund; a waiting request stays on a hop that sent a slice within 3 s | 8 |
| Kept rounds instead of the refund; no moves at routers, and no reconnects | 5 |

Preemption was the first suspect, and limiting it gained nothing. Moves and reconnects matter more, probably because each discards a
request's position in every upstream queue. No variant ends the timeouts, and their cost in other scenarios is unmeasured, so only the
refund was kept. An untested option is to keep the old Interest until the new neighbor answers.
