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
refund was kept.

## Ending the starvation

We logged every Interest, Nack and answer of four failed `degraded` seeds at `a275e14`. We expected one cause, and found three.

| Seed | Cause |
|---|---|
| 3003542 | After a failover, a router sent 7 generations as urgent over a link that carries one per second. A small object waited behind them, and the console's reconnect put it at the end again |
| 3009162, 3009362 | Below 33 Mbit/s an admission queue always counts as stalled, and then only completed answers counted as reading. The pin limiter shed every reader that needed over 500 ms per generation |
| 3006787 | Requests moved to detours that could only lead back to the same link. Each was rejected and came back as urgent, outside all turns |

The stress scenario above added two more. Peers counted each other's weights, which therefore grew in a cycle. And with all churn removed, a console behind three
merges still got less than one generation in 12 s, because each router divides its turns among its faces. No rule about moves could have fixed that.

| Step, each on top of the previous | Runs with a timeout |
|---|---|
| `a275e14` | 35 of 60 |
| Reassigned demand waits for a window; a slow reader keeps one answer; less preemption | 39 of 60 |
| Consoles do not reconnect | 26 of 60 |
| Detours carry a time limit, and one supplies a whole generation; the oldest request leaves a reservation | 9 of 60 |
| A move to a detour waits for its answer; detours carry only the sender's own weight | 11 of 120 |
| A console's stalled miss goes first, and is sent as urgent | 3 of 120 |
| **The same, but not as urgent** | 0 of 240 |

Urgent stalled requests starved the ordinary queue of the slow link, in which another stalled generation already was. In up to 3 of the 240 runs a console
starts before the publish and correctly gets "not found".

| The last row without | Timeouts in 60 runs | Mean time, against 32.2 s | Kept |
|---|---|---|---|
| Priority for stalled misses | 8 | 31.5 | Yes |
| Windows for reassigned demand | 4 | 33.3 | Yes |
| Waiting for a detour's answer | 2 | 34.0 | Yes; it replaces the growing interval between moves |
| The reservation of the oldest request | 0 | 33.4 | Yes; the bound needs a request that stays |
| Staying connected | 0 | 32.7 | Yes, for the same reason |
| One detour per generation | 0 | 32.4 | Yes |
| Own weights on detours | 0 | 32.4 | Yes |
| One answer for a slow reader | 0 | 32.8 | Yes, for two of the seeds |
| Preemption only if no admitted entry has a lower level | 0 | 32.5 | No |
| A time limit in each detour, above which the neighbor rejects it | 0 | 31.3 | No |

The time limit was the design that we expected most from, and the only one that needed a new field. It gained nothing on the random graphs either.

A reservation asks for one slice, because two whole Interests behind one bottleneck are answered at the same time, and one would be wasted.

## Beside a quarantined neighbor

Seeds 5001438 and 5009912 failed at `e6a9d5e`. A console's intact router waited over 4 s, which made its quarantined router usable again. That one answered
at once, so every request moved to it within a second, and the failed attempt also ended the reservation. The oldest request now stays on the intact hop.
A fixed 10 s passed both seeds at that commit, but delayed each generation behind a hop that never answers, so the time now doubles with each mismatch.

## The length of a detour

Simulated. One uplink of a ring of six routers fell to 10 Mbit/s, and the other direction had 10 Gbit/s. With a budget of 4, every detour Interest was rejected one router
before the fast uplink, and the worst stretch was 9.4. A budget of 16 gives 1.04.

The budget had two jobs. It bounds the search during an origin outage, where each miss visits every router in reach, and that keeps its 4. A detour beside a working route is taken only
while it measures faster, and backs off when it is rejected, so it needs no tight bound. Routes with link costs would also have solved the case, but a cost that follows the rate can oscillate.
