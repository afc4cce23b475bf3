# The main job as a scenario

## The problem

No scenario had the release at its real rates. The rehearsal runs at 4% of them, and its consoles have links only to their own region and two bootstrap routers. So it could not lose
a whole region, and it could not show whether consoles use idle ports elsewhere. Its bootstrap routers also have no ports, which makes the [pooled limits](crowd-limits.md) meaningless there.

## Which routers a console reaches

The testbed has one link per pair of an interface and a router, which takes about 1 kB, and every shard expands the whole scenario.

| Option | Links | Verdict |
|---|---|---|
| All 540 edge routers | 68 million, about 70 GB per shard | Too large |
| Links that are created on first use | Few | Right, but link indices name faults, hops, sockets and tunnel channels in both back ends. Not built |
| Zones of 4 regions and 12 routers | 1.5 million | Chosen. `limits` needs 1.6 GB and 14 s, a shard 2.9 GB, and a simulation of the first second 4.3 GB and 46 s with its report |

Routers offer a console the routers with the next shorter prefix of its address. Without a prefix per zone, 98% of those would have no link to it. With `zone = true`, they go beyond
the zone only when all of it is full. Zones are statistically alike, so we expect that little is lost, except where a zone loses a region. The limits count only the zone's ports.

## Scaling down

Reducing the rates changes what is tested: packets per round trip, the length of bursts, and the cost per byte. `32-cores` therefore keeps every link's rate, and has one zone, a third of its consoles and
ports, and 4% of the patch and of all times. The limit's gain from ordering stays: 1.45 there, and 1.44 at full size. What does not scale are the product's own timers, so that reactions of a few seconds weigh 25 times more.

Skew comes from `zipf_exponent`, and one zone has no `zone` key, so that the testbed of 0.4.0 reads the same file and samples the same consoles.

## What stands in the way of the full size

The release has 410 billion slices. At the 10 to 20 µs each of [testbed-cost.md](testbed-cost.md), that is 1,200 to 2,300 core-hours (extrapolated), and a valid run needs idle cores besides.
Neither `full` nor `tenth` has been run. One shard of 180 of `full`, with a small patch, has started and written its report.
