# The main job as a scenario

## The problem

No scenario had the release at its real rates. The rehearsal runs at 4% of them, and its consoles have links only to their own region and two bootstrap routers. So it could not lose
a whole region, and it could not show whether consoles use idle ports elsewhere. Its bootstrap routers also have no ports, which makes the [pooled limits](crowd-limits.md) meaningless there.

## Which routers a console reaches

The testbed has one link per pair of an interface and a router, which takes about 1 kB, and every shard expands the whole scenario.

| Option | Links | Verdict |
|---|---|---|
| All 540 edge routers | 68 million, about 70 GB per shard | Too large |
| Links that are created on first use | Few | Right, but link indices name faults, hops, sockets and tunnel channels in both back ends. Not built at first; see below |
| Zones of 4 regions and 12 routers | 1.5 million | Chosen. `limits` needs 1.6 GB and 14 s, a shard 2.9 GB, and a simulation of the first second 4.3 GB and 46 s with its report |

Routers offer a console the routers with the next shorter prefix of its address. Without a prefix per zone, 98% of those would have no link to it. With `zone = true`, they go beyond
the zone only when all of it is full. Zones are statistically alike, so we expect that little is lost, except where a zone loses a region. The limits count only the zone's ports.

### Links on first use

Zones could not show overflow to any region, or the loss of all routers that a console has links to. So each other pair of an interface and a router is now an *implicit* link. Its index is computed, and a
back end creates it for its first packet, with the faults that are active then.

| Option | Verdict |
|---|---|
| One more link per interface, whose packets name their router | No creation at all. But routers on different threads of the simulator would share its counters and its random stream |
| No links to alternate routers at all, only interfaces | The cleanest, and it saves 1 GB per shard. It changes every fault, limit and report at once |
| **Explicit links as before, and computed indices for the rest** | Chosen. The simulator creates links between two stages, ordered by time and host, so the trace still depends on neither windows nor threads |

The limits still count only the explicit links. They are therefore slightly too high for a zone that loses a region, and uses another zone's ports.

## Scaling down

Reducing the rates changes what is tested: packets per round trip, the length of bursts, and the cost per byte. `32-cores` therefore keeps every link's rate, and has one zone, a third of its consoles and
ports, and 4% of the patch and of all times. The limit's gain from ordering stays: 1.45 there, and 1.44 at full size. What does not scale are the product's own timers, so that reactions of a few seconds weigh 25 times more.

Skew comes from `zipf_exponent`, and one zone has no `zone` key, so that the testbed of 0.4.0 reads the same file and samples the same consoles.

## Shards of a crowd that overflows

Shards were designed for consoles that stay with their region. With overflow, 31% of the bytes come from other regions, which showed three faults by reading:

| Fault | Change |
|---|---|
| A packet for a console of another shard crossed three times: to the console's shard, back to the port, and out again | Each end of a link is in the shard of its host, so it crosses once |
| Consoles ran with their region, so one machine had 41% of a zone's consoles, and a quarter of its ports | Shards get equal ports and equal consoles |
| A packet carried its remaining delay, so the real network's jitter became part of the delay that congestion control reads, and could reorder a flow | It carries the sender's time. The least recent transit time converts it, and anything later is lag |

One run each of `run_release.py local`, on real processes. No fetch failed in the first and the last; we lost the counts of the second.

| Zones, shards, cores per shard | Ports per core, Mbit/s | Bytes that crossed | p99 lag, ms | Harness / nodes, µs per slice |
|---|---|---|---|---|
| 2, 4, 1; 72 consoles | 300 | 50% | 0.7 | 15 / 16 |
| 1, 4, 8; the real rates | 940 | | 138 in the last shard: overloaded | |
| 1, 6, 5; 56% of the real rates | 560 | 67% | 189, while the host withheld 22% of all CPU time | 9.5 / 3.5 |

## What stands in the way of the full size

The release has 410 billion slices. At the 10 to 13 µs each of [burst-path.md](burst-path.md) and of the shards above, that is 1,130 to 1,490 hours of CPU time (extrapolated). Machines are also held while they are idle, so
the whole needs about 2,700 core-hours, against a limit of 900. No sharded run at 560 Mbit/s per core has been valid yet, and the real network's cost for two thirds of all bytes is unknown.
One shard of 180 of `full` needed 2.1 GB without its nodes, and under 5 s to start.
