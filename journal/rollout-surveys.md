# Rollout surveys

**Problem.** An operator could not tell how many consoles had a patch, whether an edge was warm, or why a region was slow. `prefetch` needed a list of
routers and one process for each. The target was an answer from 600 routers within 2 s, without a central planner.

## Reaching the routers

| Option, compared on paper | Verdict |
|---|---|
| Ask each admin endpoint | Needs a list, and a private network to all routers |
| Ask each announced public address | Misses parents, and routers without `public-address` |
| Gossip every router's state all the time | Costs traffic for 10,000 names although nobody watches |
| Flood a request; each node replies once, with a deadline that shrinks per hop | One paused node makes all its ancestors wait, and a deep tree runs out of time |
| **Flood a request; each node sends what it has merged every 25 ms, and marks its last reply** | Needs no budget per hop. A slow branch delays only its own rows |

| 600 routers | All answer | One edge paused |
|---|---|---|
| Measured, loopback, on a machine with a load of 17 (3 runs) | 0.121 to 0.133 s | 0.861 to 0.870 s |
| Simulated, 80 ms and 2% loss per link, 3 tiers (1 run) | 0.569 s | 1.120 s |

`prefetch --all` of 1 MB into those 600 processes took 1.6 s (measured, 1 run). It is the same survey with a prefetch ID, so the routers keep no
session and no tree between two surveys, and a restarted router joins again by itself.

The publisher signs the request. Without that, one stolen router could fill every cache. No clock bounds a replay; a node remembers 16,384 IDs
until it restarts.

## Counting fetches

| Option | Verdict |
|---|---|
| Count faces that request the content | A console with two links counts twice, and its speed is that of one path |
| Divide the bytes sent by the size | Wrong for deltas and resumed fetches |
| A random ID per fetch, and a HyperLogLog per router | Approximate even for ten consoles, and links a console's addresses |
| **The console reports to all its routers, and marks one as primary** | Totals are sums. About 40 bytes per router every 2 s |

The report has a rate and an outcome, and no decoder state. Waiting for its acknowledgement would add a round trip to each fetch, so a closing
session sends its last messages three times instead.

The first version counted a console twice if it preloaded and then installed, which the runbook's test found. A fetch that has received nothing is not completed.

## Naming the limit

The miss ratio was rejected on paper: a single console on a cold router misses every generation, however fast the uplink is. The router samples the
share of its faces that have open Interests and nothing to send. Simulated with two consoles of 12 Mbit/s on cold routers:

| Router | Starved |
|---|---|
| Uplink of 1 Gbit/s and 100 ms | 1% |
| Egress limit of 10 Mbit/s | 0% |
| Uplink of 6 Mbit/s | 46% |

The share is about the speed that the consoles lose, and the threshold is 25%. A saturated port without `egress-limit` looks like slow consoles,
and is reported as `none`.
