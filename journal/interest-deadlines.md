# One deadline per Interest

All figures are simulated.

## Problem

The consumer chooses the hop with the earliest estimated start, and has seven exceptions around that: urgent, expedited, latency-bound and memory-bound Interests,
reservations, impaired hops and overdue requests. A review proposed one deadline per Interest, and one rule for moving it.

## What we built

A request's deadline was one round trip plus twice the time that its hop was expected to need. After it, the request was expected to need as long again, or its queue's time if that was longer.
It moved to a hop that would need less than half of that, with a margin of 15 ms that doubled with each move. This replaced the comparison of finish times, the condition on the target's window,
overdue requests, collapsed rates and impaired hops, and in one variant also the reservations. It had about 15 lines.

| Design | Worst console's share of its min-cut on 32 graphs: mean / p90 / worst | Highest rank waste | Failures among the 549 tests of the consumer, the forwarder, router faults and the checker |
|---|---|---|---|
| **Today's rules** | 80% / 66% / 63% | 0.12% | 0 |
| One deadline, with reservations | 75% / 59% / 49% | 0.49% | 7 |
| One deadline | 74% / 54% / 49% | 0.57% | 14 |

Two of the 7 assert the old rule itself. The others are behavior: demand stays on two slow faces beside a fast, distant one, the uplinks of peers no longer add up, and generations do not leave a broken parent.
Without reservations, routers with small caches also block behind slow owners, and a search in a mesh does not end.

A deadline that comes from the hop's own estimate accepts any slow hop that keeps its promise. Most useful moves leave a hop that is on time, because another one has become idle.
A deadline from the best hop's estimate would be today's comparison of finish times, evaluated once instead of every 10 ms. We tried one factor and one margin, and did not tune them.

## Each exception alone

Each row disables one, in the tests of the consumer and the forwarder, and for the two bounds also in those of the simulator.

| Without | What fails |
|---|---|
| Urgent | A small object waits behind the backlog of two tiers |
| Expedited | 6 tests of starvation behind merges and outages |
| Latency-bound | 10% loss more than doubles the time of fetches of 1 and 9 MB at 1 Gbit/s |
| Memory-bound | No test of these suites. It is for the real-time case `small_cache_exceeds_factor_two_under_loss`, which we did not run |
| Reservations | A search in a mesh does not end, and a waiting console loses its routers |
| Impaired hops | 1 test of a parent that passes too little |
| Overdue requests | 3 such tests |

## Decision

The rules stay. The list is also not one of seven priorities: two order the neighbor's queues, two ask it for spare slices, and only three concern moves. The first four are flags that routers and consoles of 0.4.0 exchange,
so a deadline on the wire would be a fifth mechanism beside them.
