# Crowds behind small caches, with ordered service

All figures are simulated with payload bytes omitted, unless they are marked otherwise.

## Problem

The next target has 60 GB of patches and 32 GB of memory per router. [Ordered service](ordered-service.md) scatters consoles over a patch, and the
[request order](request-order.md) tries to bring them together. The two had never run at the same time, and the testbed's limits assume that all requests merge.

## The limit

Each byte that a console receives was cached when it arrived, or crosses the uplink during its fetch. One cyclic pass over a content serves all of its consoles at once: a console with 1/k of
the pass's rate takes a part of each of k passes. A site with the uplink U and the port P, which caches the fraction c of each content, can therefore give its consoles the rates x if

    sum of all x <= P        sum over the contents of (1 - c) * (the highest x of its consoles) <= U

`bench/links/scarcity_limit.py` computes the max-min fair schedule under both, with a cache that starts empty. It is achievable, and no lower bound: ordering beats it at a full port.
The testbed's ordered time, which has an unlimited uplink, is a second reference.

## Results

`bench/links/sweep_scarcity.py` has three releases of 150, 200 and 250 MB, a cache of 200 MB, a port of 900 Mbit/s, and 48 consoles of 25 to 300 Mbit/s that arrive over 60 s. These are the figures before any change, on seed 1.

| Case | Uplink, Mbit/s | Equal shares: mean / fair | Copies | Ordered: mean / fair | Worst console | Copies |
|---|---|---|---|---|---|---|
| Full port | 600 | | | 0.80 | 1.05 | 4.1 |
| Full port and uplink | 300 | 1.00 | 2.2 | 0.80 | 1.05 | 4.2 |
| Full uplink | 150 | 0.99 | 2.2 | 0.88 | 1.36 | 3.2 |
| All arrive within 5 s | 300 | 1.01 | 1.06 | 0.69 | 1.03 | 2.6 |
| A cold restart | 300 | 1.01 | 2.4 | 0.83 | 1.11 | 3.9 |
| Two routers, each with half of everything | 300 | 1.03 | 4.2 | 0.86 | 1.21 | 5.6 |
| 240 consoles, a port of 4,500 Mbit/s | 600 | | | 0.81 | 1.20 | 9.3 |
| An idle port | 300 | | | 1.03 | 1.52 | 4.3 |

Equal shares land on the model, which checks it. At ten times the sizes and times, three of the cases had 0.79, 0.84 and 1.02, and worst consoles of 1.04, 1.13 and 1.48.
At the full sizes of 15, 20 and 25 GB, with a cache of 20 GB, the case with the full port and uplink had 0.80, a worst console of 1.05, and 4.1 copies.

**Waiting consoles need no grouping.** We had expected ordering to lose behind a full uplink. It does fetch up to 2.4 times as many copies, but only while the uplink has room: a console that waits for misses does not count as backlogged, so the
router admits more. With the full uplink, the mean is 42.7 s ordered and 48.1 s with equal shares. An unlimited uplink would allow 35.6 s, which bounds what any grouping could gain.

**Fast consoles behind a full uplink miss the goal of 1.25.** A slow console takes its part of each pass in runs, so it ends with a few long gaps, and fills them with misses of its own.
These runs take turns with the shared passes. The model has it take every k-th generation, which a hard disk could not write.

We tested that explanation, and it does not hold. A console that always took the cached block of 1/64 around which it lacked most had evenly spread gaps, and the same result:

| An idle port, seeds 1 to 4 | Worst console | Copies |
|---|---|---|
| **Hits in ascending order** | 1.56, 1.39, 1.34, 1.65 | 4.3 to 4.7 |
| Evenly spread gaps | 1.40, 1.40, 1.35, 1.60 | 4.2 to 4.9 |

The uplink is full for 40 s, and consoles below 100 Mbit/s keep a stretch of at most 1.08 by missing 5 to 20% of their generations. The model instead assumes that the cache holds a third of each content, and that a console
never lacks only uncached generations. Making slow consoles wait for the next pass would move the delay to them; we did not build that.

## Four thin uplinks and 24 consoles

The fastest of 24 consoles behind four uplinks of 50 Mbit/s has a stretch of about 1.5, and that of 8 consoles 1.2. The uplinks are always full, but a quarter of what they carry is a second copy. Half of the first 3 s is.
Later, consoles with a full link have only some routers open, and miss at one what a closed one has. Two routers also start on the same gap within the 250 ms that a set is old.

| Change | Stretch of the fastest consoles, seeds 1 to 3 |
|---|---|
| None | 1.43, 1.62, 1.57 |
| Every miss goes to the router's block with the highest hash, instead of following the console's cursor | 1.56 to over 1.63 |
| A path keeps its scarce routers open, and reopens closed ones at once | 1.49, 1.48, 1.50 |
| Both, and each block belongs to the router with the highest hash | 1.53, 1.47, 1.39 |

On six seeds the means were 1.54 without a change, 1.52 for the third row and 1.49 for the last, which is within the noise, so we kept none.
When consoles with full links also opened all routers, and all kept 40% fewer misses, four seeds reached 1.33 to 1.39, but the other two 1.64 and over 1.69. So incomplete views are not the only cause.

We then classified each second copy in a trace of all Interests. Of 276 generations per 3 s, about 100 were second copies:

| Share | The console that caused it |
|---|---|
| Half | It had closed the router that held the generation, often for 8 s as "congested" although that only waited for its uplink |
| A quarter | It had that router open. But the router listed only runs of four, or the request had moved from a face that a handover had slowed |
| A fifth | It started a new run just ahead of another router's |

Each row adds to the one before. The cells are the worst console above 150 Mbit/s.

| Change | Seeds 1 to 4 |
|---|---|
| None | 1.48, 1.71, 1.62, 1.53 |
| The router states its latest miss, and consoles continue from there | 1.68, 1.61, 1.58, 1.77 |
| A path keeps the routers whose only scarcity is the uplink | 1.33, over 1.61, 1.42, 1.41 |
| A stuck request does not move to a scarce router that lacks it; a new run avoids the next block of each other run | 1.32, 1.35, 1.39, over 1.38 |
| **A router that evicts nothing lists single generations** | 1.22, 1.24, 1.25, 1.37 |

We had expected the first change to do it alone. In seed 2 of the third row, one console's face had nearly no rate, and 227 of its cache hits moved to routers that lacked them.

| All changes, except | Seeds 5 to 8 |
|---|---|
| None | 1.33, 1.22, 1.32, 1.24 |
| Keeping the routers | 1.47, 1.52, over 1.6, 1.35 |
| The latest miss | 1.28, 1.32, 1.30, 1.32 |
| Avoiding the next blocks | 1.40, 1.30, 1.33, 1.29 |
| Sending repairs only to routers that have the generation (removed) | 1.29, 1.30, 1.30, 1.27 |
| Holding a stated miss for 0.4 s against other runs (removed) | 1.24, 1.26, 1.23, 1.24 |

The final rules reach 1.25 to 1.30 on seeds 9 to 12. Half of the rest is the first 3 s, in which all routers fetch the start of the content.
Behind a scarce cache, consoles keep their own cursors: the latest miss raised the worst of 32 mixed consoles from 1.26, 1.21, 1.14 and 1.24 to 1.24, 1.38, 1.19 and 1.32.
A path does not keep routers whose cache is scarce, because in a large release that is every router, and each console would hold four sessions.
On real processes, 10 consoles of 25 to 60 Mbit/s fetched 100 MB over four uplinks of 12 Mbit/s. Old and new ran at the same time, on two cores each, with three seeds. The mean stretch fell from 1.35, 1.40 and 1.36
to 1.26, 1.29 and 1.26. The worst went from 1.59, 1.49 and 1.50 to 1.44, 1.57 and 1.42.
A scaled copy with 8 to 12 consoles hardly shows the fault, so the test `thin_uplinks_do_not_add_up` has the full size.

## The caches of a site without peer links

Four routers that each cache a third of a release, and 16 consoles that list all four, fetched 7.4 copies. A console whose link is full uses one router. With peer links the figure is 1.06.

| Change, each in addition | Copies | Worst console |
|---|---|---|
| None | 7.4 | 1.01 |
| A router with a small cache makes its consoles open their alternates, and they request no second copy while the other routers fill half of the link | 5.1 | 1.03 |
| Each router takes the misses of one quarter of the content | 3.4 | 1.09 |

We kept neither. The faces of one link keep whatever shares they have, so one router delivered 83% to a console, far beyond its cache. With fixed quarters, a face that has no work loses its rate and is closed, and its
quarter moves to the others. The goal of 1.15 would need the consumer to set the rates of faces, and four faces per console. Peers need neither.

## The backlog from before a router is scarce

A console kept 8 of its waiting requests when its router became scarce. After a cold restart, those of 30 consoles are 240 different generations, or 4 s of the uplink.
With 2, the p95 stretch of that crowd fell from 1.23, 1.19, 1.20 and 1.23 to 1.23, 1.15, 1.14 and 1.13.
