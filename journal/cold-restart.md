# Recovery of a loaded router

## Problem

In the release runs, p99 `recovery_time_s` after a router crash was 1.6 to 3.4 s, against a goal of 1 s. Some 30 consoles at
different positions return at once and ask an empty cache for over 400 generations.

## Wrong guesses

The first guess was queueing order. Turns between faces moved the simulated p99 only from 0.92, 0.77 and 0.83 s to 0.92, 0.72
and 0.72 s, so we concluded that order explains little, and blamed first-touch page faults in the virtual machines.

Both conclusions were wrong. The turns had a bug: an entry's position was its face's total demand at admission, not its own
index in that face's queue, so a face with a large window still waited behind everything. And the simulator did reproduce the
problem, once the backbone was slower or longer than in the release scenario.

## Changes

Two edge routers under two parents, 60 consoles of 100 + 30 Mbit/s, one crash of 2 s. Simulated p99 `recovery_time_s`, seeds 1
and 2. Each row adds to the previous ones. The last three rows use a 160 MB patch instead of 256 MB, and an earlier crash.

| Change | Backbone of 1 Gbit/s, 20 ms | 200 Mbit/s | 80 ms |
|---|---|---|---|
| None | 0.74, 0.70 | 1.74, 1.83 | 1.52, 1.47 |
| An entry's turn is its earliest position in any face's queue | 0.48, 0.45 | 0.94, 0.70 | 1.19, 1.12 |
| Faces between routers start faster ([congestion-control.md](congestion-control.md)) | | | 1.01 |
| A face sends answers in the order of their Interests | 0.45, 0.54 | 0.86, 1.85 | 0.79, 0.84 |
| Parent affinity also under a backlog ([parent-affinity.md](parent-affinity.md)) | 0.53, 0.64 | 0.87, 0.68 | 0.77, 0.70 |
| The scheduler counts a hop's urgent backlog | 0.46, 1.67 | 0.67, 0.80 | |

With about 60 interfaces the p99 is the maximum. We traced one such outlier of seed 2: consecutive loss bursts on one hotspot
link dropped some 25 probes or their replies.

The order of answers came from a trace of real processes. The router requested each face's first generation within 0.15 s, but
some arrived only after 1.1 s. They had missed in the parent's cache, and then queued behind 35,000 slices of later hits.

The last row came from parents of 100 and 30 Mbit/s. Moved demand is urgent, and the scheduler assumed that urgent demand never
queues. The slow hop collected 3 s of it while the fast one was idle. Mean p99 stretch over 8 seeds fell from 1.37 to 1.21.

A further worry did not hold. Behind saturated upstream links a router fetches only the required rank and caches nothing, so we
expected that it might never leave that state. With consoles 6 s apart and 60 Mbit/s upstream, the restarted router
received 2.1 copies in all, and the maximum stretch was 1.12.

## Result

Measured p99 `recovery_time_s` on separate machines, one run each. The full-size run, with 3.4 s, was too costly to repeat.

| Scenario | Before | After |
|---|---|---|
| `release-1-percent` | 1.6 | 0.54 |
| `release-10-percent` | 1.8 | 0.88 |
| 6 GB; 50 edge routers before, 6 after | 3.2 | 0.92 |

Of the 10,000 seeds of `router_faults_test`, one instead of four now has a gap above 1 s. In seed 6817, the face between two
routers reconnects about 1 s after their link returns. The link has burst loss; its packets were not traced.

## Readers scattered over 6 GB

A region of real processes had needed 40 to 50 s to return to its full rate. `bench/links/sweep_edge_restarts.py` compares the edge's
egress with what its uplinks and its peer can supply. Simulated, seeds 1 to 16:

| The edge has | Seconds to 90% | Mean share from 2 to 8 s |
|---|---|---|
| A warm peer, 8 seeds | 0.5 to 1 | At least 100% |
| One uplink of 1 or 2.5 Gbit/s, 80 or 40 ms | 2.5, 1.5 | 111%, 100% |
| 200 Mbit/s, 10 or 20 ms | 1, 1.5 | 114%, 99% |
| 200 or 300 Mbit/s, 80 or 40 ms | 1.5, 2, 3.5, 3.5 | 80 to 85% |

A content of 500 MB hides it: the windows of 80 readers then
overlap, and merging gives them three times the uplinks' rate.

We suspected start-up or the request window for the last row, but a trace showed full uplinks. The outage leaves each console with several generations
of which one path has delivered its part. A console with two faces to one router marked every Interest `verified_only`, so the edge fetched
whole generations for those remainders. That rule was older than the rank ledger, which adds up the counts of all faces of one node ID. We deleted it.

| `--separate-objects`, seeds 4 and 6 | Seconds to 90% | Mean share from 2 to 8 s |
|---|---|---|
| With the rule | Over 8, 1.5 | 77%, 73% |
| Without it | 1, 1 | 103%, 103% |

The share counts repairs on the access links, so it can exceed 100%. A later reader of such a generation makes the edge fetch the rest.

That change made an edge with a saturated link to its peer slower. Detours have no window, so the edge sent the first path's share of every generation
to the peer at once, and reached the face's request limit. The second path's share then waited in the edge, and with it the slices that had arrived.

| Seconds to 90%, seeds 2001, 2003, 2009 and 2017 | |
|---|---|
| With the old rule | 1.5, 1.5, 5, 2.5 |
| Without it | 5, 2.5, 2.5, 2 |
| Wrong guess: the second share passes the queue as urgent. It now waits for the first | 4.5, 2.5, 2.5, 1.5 |
| **Instead, a generation stays in the edge while the link to a detour has 500 ms of backlog** | 1, 1, 1, 1 |

The backlog counts only slices that the neighbor has ready, so it cannot fill in a cycle. What remains is start-up on uplinks of 1 Gbit/s and 80 ms,
which the edge needs in full: 2.5 s.
