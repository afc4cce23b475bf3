# Which parent a router asks for a generation

All figures are simulated, with payload bytes omitted.

## Problem

`scenarios/zipf-catalog.toml` had an `origin_offload_ratio` of 0.22: the origins sent 5.1 copies of the requested
objects. A router split every generation over all of its parents, and a parent that is asked for any share fills the
generation to full rank. So both core routers fetched every miss, and both caches held the same generations. Even
`example.toml`, whose caches hold everything, pulled 2.13 copies from the origins.

## Options

A router gives a whole generation to the parent with the highest hash of (generation, parent's node ID). Routers with
common parents then agree without any message. It splits as before if that parent would finish more than D later than
the lowest latency of any parent. The variants:

- **A**: D = 50 ms, using the estimated rate at all times.
- **B**: as A, but a face in start-up counts as fast, because its estimate is only a lower bound.
- **C**: as B, and a request waits 120 ms instead of 15 ms before it moves to another parent.
- **D**: as C, with D = 100 ms.

Each cell is p99 stretch / `origin_amplification`, the mean of seeds 1 to 3.

| Scenario | Always split | **A** | B |
|---|---|---|---|
| `example` | 1.041 / 2.13 | 1.041 / 1.25 | 1.043 / 1.10 |
| `example`, with a core router paused instead | 1.049 / 2.01 | 1.036 / 1.11 | 1.038 / 1.11 |
| `zipf-catalog` | 0.973 / 4.77 | 0.969 / 1.25 | 0.970 / 1.25 |
| `butterfly` | 1.146 / 1.16 | 1.146 / 1.16 | 1.133 / 1.15 |
| `mesh` | 1.065 / 1.86 | 1.062 / 1.87 | 1.060 / 1.87 |
| 100 routers in three tiers, with crashes | 1.048 / 11.03 | 1.031 / 8.26 | 1.034 / 13.22 |
| Two tiers, 200 Mbit/s backbone | 1.011 / 2.13 | 1.009 / 1.14 | 1.009 / 1.17 |
| Two tiers, 50 Mbit/s backbone (saturated) | 1.303 / 2.15 | 1.305 / 2.14 | 1.309 / 2.13 |
| 2,000 objects of 1 KB to 2 MB | 0.607 / 2.16 | 0.603 / 1.18 | 0.607 / 1.10 |

On seed 1, C lowered B's amplification from 1.11 to 1.08 on `example` and from 11.9 to 10.7 on three tiers. D changed
nothing further.

## Decision

A. It is the simplest, and the only one that is never worse than splitting. B sends more than splitting on three
tiers; the cause was not traced. Clients keep splitting, because their links are the bottleneck.

A node ID changes at each restart, so a restarted parent receives a different share of the generations. With an empty
cache that costs its siblings some misses; with a disk tier it also wastes part of what the parent had stored.

## Under a backlog

A compares with the latency of an idle parent, so any queue disables the affinity, and a restarted router made both parents
fetch everything. The variants now compare with 1.5 times the shortest queue. Cells as above, means of 2 seeds; the unequal
parents (100 and 30 Mbit/s, saturated) have 8 seeds where marked.

| Affinity under a backlog | `butterfly` | Restart, 200 Mbit/s backbone | 50 Mbit/s backbone | Unequal parents |
|---|---|---|---|---|
| Never (A) | 1.085 / 1.10 | 1.093 / 1.81 | 1.244 / 2.03 | 1.20 / 2.00 (8) |
| Always | 1.372 / 1.40 | 1.085 / 1.13 | 1.233 / 1.29 | 1.11 / 1.83 |
| For generations fetched at full rank | 1.372 / 1.40 | 1.082 / 1.14 | 1.240 / 1.38 | 1.73 / 2.02 |
| While the parents answer within 100 ms | 1.085 / 1.10 | 1.085 / 1.13 | 1.239 / 1.37 | 1.39 / 1.95 (8) |
| The same, between parents of similar rates | 1.085 / 1.10 | 1.085 / 1.13 | 1.239 / 1.37 | 1.37 / 1.99 (8) |
| **The same, with the urgent backlog counted** | 1.085 / 1.10 | 1.086 / 1.12 | 1.237 / 1.36 | 1.21 / 1.99 (8) |

The loss on unequal parents looked like the hash's equal shares, and the rate condition was meant to fix it. It did not: the
cause was a scheduler bug that the affinity only made more likely; see [cold-restart.md](cold-restart.md).
