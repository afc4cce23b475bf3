# Routing and the catalog

All numbers are simulated, from `routing_benchmark` (4 origins, three router tiers, 20 ms and 1% loss per link) and
`routing_test`. An option without numbers was rejected by reasoning and not built.

## An origin restarts without its sequence number

The feasibility condition needs a sequence number that never decreases, and an origin can return with an old disk.

| Option | Result |
|---|---|
| Store the number | An old disk defeats it |
| Identify the origin by its store ID, and let requests raise the number | Repairs routes, but two logs of one store still cannot be ordered |
| **Each run is a new destination** | No stored state and no ordering. Routes are complete 0.11 to 0.16 s after the start |

The cost: every node copies the log again, 3.7 MB at 10,000 names. Dead destinations are evicted only when the table is
full, because forgetting a feasible distance while an advertisement is in flight could start a loop.

## Sequence number requests

Babel repeats requests on timers. Faces are reliable, so a request is state instead: each node remembers the highest
requested number and sends it once to each neighbor on a shortest path. The module has no timer.

The random-graph test fails on its first seed with either planted bug: without the feasibility condition it finds a loop,
and without requests the routes do not converge.

## Origins as transit

An origin cannot forward Interests, but a router behind one origin needs the denials of the others. A second table for
control traffic was not necessary: a transit cost of 2,048 gives both meanings to one distance.

## Quarantine

The first version gave a quarantined link an infinite cost. That was wrong. In 6 of 2,000 seeds of the promise checker, a
router's only upstream corrupted briefly, and fetches then timed out on a clean path because the quarantine outlasted
them. With a cost of 128, all 6 pass and longer clean paths still win.

## Equal-distance links

Breaking ties by node ID would put more links to use, but it makes a router fetch content that none of its own clients
requested, and only one end of each link gains. With hop counts alone, scenarios/mesh.toml has a maximum stretch of 1.04
to 1.06 over 8 seeds. A slow shortest path beside a fast longer one remains a limit.

## A large catalog and a restarted router

Flooding would send each record over every link and queue megabytes ahead of route updates. Each node instead pulls one
32-entry delta at a time from one next hop. That is slow by design, so the entries that traffic needs are queried ahead.

| 6 routers, 10,000 names: time until the newest name has routes | Logs only | With queries |
|---|---|---|
| All nodes start | 13.10 s | 0.12 s |
| One router restarts | 11.97 s | 0.08 s |
| One origin restarts | 12.98 s | 0.13 s |

The same query gives fresh denials. Merging a later request into a query in flight looks harmless, but it answers "not
found" for a name that was published in between; a test plants that bug.

Each origin's log carries its own copy of a manifest, so 4 origins cost 4 times the bytes on the wire. Sending digests
first would save that at one more round trip per hop. Records are shared only in memory, which also makes it one signature
check per name.

## What limits scale

From 600 to 6,000 routers, convergence time, traffic and memory per router barely change, because routing state depends
on origins and neighbors only. The first limit is the catalog, which every router holds in full: its load time, traffic
and memory are linear in names: 13 s and 13 MB at 10,000, and 129 s and 125 MB at 100,000.
The next is that lookups of a name that does not exist yet are merged per router only,
so their rate at each origin is linear in routers.
