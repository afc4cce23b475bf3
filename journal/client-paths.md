# Failover, backup paths, budgets and the rate limit

All figures are simulated, by the cases of `tests/client/path_set_test.cpp`, and counted at the links.

## Failover

A router can be dead, overloaded, without a route, or waiting for its upstream. Instead of one rule per cause, a
path is stalled if it has had no Data for 0.4 s plus a round trip. A stalled path opens its next router without
closing the current one, and keeps whichever delivers. Closing first was rejected without a trial: with a round
trip above the timeout, no handshake would ever finish. Backup paths use the same test.

The rule misses one cause, because a corrupt router delivers Data. A verification failure therefore counts as a
stall of all paths for 3 s.

| Event, 20 Mbit/s links | Longest gap between verified generations |
|---|---|
| One of two active paths fails | 0.43 s |
| Failover to an alternate router | 0.65 s |
| Failover to a backup path with 60 ms RTT | 0.83 s |

## What counts as progress

The first version took any datagram with the Data bit for progress. A link that damaged every packet then kept the backup
closed until the timeout. The cases of `tests/client/stall_test.cpp` fetch 10 MB over 20 Mbit/s links:

| Progress is | Damaged, truncated or replayed packets | A router that repeats one combination, with a backup path |
|---|---|---|
| Any Data datagram | Timeout (damage and truncation, on real processes) | Not run |
| An innovative slice | Below 6 s | 8.0 s |
| **An innovative slice, in a 50 ms interval with at most two dependent ones per innovative one** | Below 6 s | Below 6 s |

The second row was expected to suffice. But the first slice of each stripe is innovative whatever it holds, so every new
generation made the defective router look healthy again.

## Recovering without a restart

A new process has new DNS answers, a new source port and new sessions. Replacing all three at once was rejected without a
trial: most stalls are upstream outages, in which every console would repeatedly drop its requests and its congestion state. The
three are renewed separately, the cheaper ones sooner. The new socket takes the index of the old one, so the node sees only a
NAT rebinding and the session migrates. A quarantined face is never replaced, because that would end its quarantine.

Measured on real processes, a 10 MB fetch at 20 Mbit/s whose router moves to another address after 2 s took 4.7 s; before, it
timed out. Replacing sessions also shortened the restart storm without stateless resets, from a p99 of 10.7 s to 6.8 s.

## Names with several addresses

Commands other than `fetch` use one address per daemon, and took the first IPv4 one. The order of `getaddrinfo` would fix
IPv6-only hosts, but moves `--listen localhost:PORT` to `::1`, and does nothing for an address that has a route and no listener.
So addresses without a route go last, and a Hello, which creates no state, selects among the rest. A name with one address is
not probed. A command selects once; `--peer` repeats the probe.

## Budget

Bytes on the link divided by the budget; 200 Mbit/s, 5% loss:

| Variant | 1 MB, 60 ms | 1 MB, 600 ms | 30 MB, 60 ms | 30 MB, 600 ms |
|---|---|---|---|---|
| Close 64 kB before the budget, lost packets counted | 2.43 | 4.77 | 1.05 | 1.51 |
| Limit the rate to remainder / (0.2 s + 4 RTT), lost packets not counted | at most 1 | 1.001 | 1.054 | 1.054 |
| **Both** | 0.946 | 0.956 | 0.998 | 0.999 |

The first version counted only received bytes. A carrier can bill a packet that its radio link then loses, so the
budget now includes the face's loss count. Slowing down also lets the other paths take the demand gradually: the
gap at exhaustion is 0.14 s instead of 0.57 s.

## Rate limit

Total Mbit/s over paths of 100, 3 and 100 Mbit/s, before / after the third fails:

| Limit | Equal shares | **Shares in proportion to deliveries, 4% shared equally** |
|---|---|---|
| 1 | 1.02 / 0.68 | 1.01 / 1.00 |
| 10 | 9.70 / 6.35 | 10.03 / 9.89 |
| 50 | 36.4 / 19.7 | 49.6 / 48.9 |

Shares cannot come from the congestion controller's estimates, because a limited path never reveals its capacity.
The equal part lets an idle path grow, and is the most that can go unused.
