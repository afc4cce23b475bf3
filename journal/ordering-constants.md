# The thresholds of ordering, overflow, discovery and routing in 0.5.0

The manual states what an operator can observe or set. This entry keeps the thresholds, special cases and old measurements behind those pages, as of `787e7854`.
[host-stalls.md](host-stalls.md) has the later rule for stalls.

## The order

1. After about 1 s of a transfer, a console declares the age of its fetch, its size, its remainder and the rates of its links. These are
   counts, not decoder state. A link's rate is that at which bursts arrive. An update declares the compressed bytes of its current step: one round of deltas, or the new data.
2. The router keeps a fluid model of equal sharing. A console's *deadline* is its finish in that model, counted from the start of the fetch.
   A console with several routers counts at each with a part of its links. The model's speed follows the real backlog, so that both end together.
3. The router admits consoles in the order below, until the rates of their links add up to the *load* times the port's capacity. The last one gets only the rest.
   All others wait. A console's *laxity* is how long it can wait and still meet its deadline.

| Order | Consoles |
|---|---|
| 1 | Those without laxity, and those in their first 6 s over TCP. They are served even above the load |
| 2 | Those that are served already. Only a much earlier deadline preempts them |
| 3 | The others, by the time until the deadline times the remaining fraction of the fetch. So once one router serves a console, its others follow |
| 4 | [Background](../docs/fetching.md) fetches, in the same order, but never above the load |

The router tells an admitted console its rate, and again when that rises by a fifth. Its congestion controller continues from there. A console withdraws its demand
0.25 s before it finishes, so that its successor leaves no gap.

| Face | At a full port, it gets |
|---|---|
| Served | No limit, unless it is the last admitted one |
| Waiting, but it sends Interests | The model's equal share |
| No declaration: a console before 0.5.0, or the first second of a fetch over UDP | The same |
| It has received 1.25 times its declared size | The same |

A policer or other traffic can limit a console to less than it declares. If a served console stays below two thirds of its share for 2.5 s, its laxity counts that goodput instead.
A waiting console that needs over 60 s of service is served once after 10 s, usually for about 1 s, to check this.

A false declaration can move a console to the front, but only once for each byte that it fetches. The others keep their deadlines.

## The capacity of a port

A router measures the goodput of all consoles together, so a link, `--egress-limit` and its own CPU all count as a port. All workers share one schedule.

| State | Rule |
|---|---|
| Equal sharing | The capacity is the goodput of the last second. Ordering starts when that is steady, the consoles' links could take 1.5 times as much, and the backlog lasts 5 s |
| Ordering | The load is 1.05. A higher goodput raises the capacity. One below a third replaces it |
| The goodput is more than 3% below the capacity | The lost time of the port adds up to a *deficit*, and time above that level repays it. The load rises with the deficit, to twice its value. Only above 0.25 s does the capacity follow the lower goodput, by at most a tenth |
| The deficit exceeds 0.5 s | The port has slowed, or the bottlenecks are elsewhere. The router resumes all consoles at their equal shares and measures again. After a failure, it waits 8 to 128 s; each 6 s of success excuse one |
| Workers with at least 100 consoles have a [load](../docs/router.md) above 85% | The CPU is the port, so the goodput need not be steady, and the capacity follows it. The admitted rate rises, up to twofold, while the workers are below 95% |
| Misses wait for memory that answers pin | Every face counts as backlogged, and has no rate limit |
| The goodput varies under equal sharing, as on a host that stalls | The tolerances of 3% and of a fifth widen by that *noise*, up to a half, and the load rises by three times as much. An attempt forgets it within minutes |
| The goodput grows by a fifth | The port has recovered, or a new console does not cross the bottleneck. The router measures again |

Two rules protect a console whose path does not cross the bottleneck. If it had more than 1.25 shares under equal sharing, its deadline keeps 0.8 of that rate, and if that filled its link, it never waits. And if it sees no queue for 3 s
of its wait, it is served in addition, which also keeps each aggregation link busy. If most consoles see none, the port is a policer or has grown, and the load rises by 0.25 instead.

## Overload

| State | Condition |
|---|---|
| Suspected | The consoles' links could take 1.2 times the send rate, and that rate has not risen for 1 s or is the port's known rate. It ends when the rate falls by 10%, or 4 s after the excess demand |
| Confirmed | Consoles wait for their turn, and the port stays full without them |

A router also reports a backlog time, but makes no offers, while its port *fills*: its consoles could take more, and its rate still rises.
A port that is not full counts as at least as fast as that of the sender.

Full aggregation links can look the same, so a console verifies the gain. It uses both routers for up to 2 s, and moves only in one of these cases:

- It then fills 85% of its link.
- It waits, and the new router's turn is at least 1 s earlier.
- The new router serves it and is overloaded too, or the path uses TCP, and the old overload is confirmed or the console receives 2.2 times as much as before.

After a trial without a gain, a console ignores offers for 2 s, doubling up to 512 s.

A console that has moved still uses its aggregation link. So if trials or moves lower the router's send rate for 1 s by a fifth and by half a link, while the demand is 1.2 to 5 times that rate, the overload is *refuted*.
The router then reports room, takes its consoles back, and suspects nothing for 32 s, doubling up to 256 s, unless its rate falls to a third or rises by a half.

## Offers

A router considers the routers of each prefix of the console's address in turn, the longest first, and then all routers. It draws from a group
only if none of eight sampled routers in each nearer group has room. So no console is sent to another region while its own has room.
A router that consoles cannot use always has room, so the notice also lists up to three offers that would be made without it. A console takes the next one if a trial
has delivered nothing, for 8 s and then doubling times.

| Case | Probability |
|---|---|
| A router of the same group | 1 - 1.1 × its backlog time / the sender's |
| A router of a farther group | 1 - 1.2 × its backlog time / the sender's |
| Either, if it is full and the overload is only suspected | 1 - 2.2 × its backlog time / the sender's |
| A nearer router, for a waiting console | 1 - 0.9 × its backlog time / the sender's |
| A nearer router with room | Rises quadratically from 0 to 1 in the 60 s after its overload, or is 1 once it has become half idle or faster. The console [hands over](../docs/fetching.md) |

Above a backlog time of 100 s, the interval between draws is a hundredth of it. A waiting console follows an offer unless its turn is within 1 s. Any other follows with the probability of the unused
part of its link, or a half over TCP, and only if it would gain 1 s. A path waits at one router. If it lists several, it waits at two, and every 30 s asks another for its turn,
also while one of them fills less than 60% of its link. If its service takes 15 s and half of its wait or more, it asks six times per wait, at most every 5 s.

## Load reports

A router reports when its state changes or its backlog time changes by 10%, at most four times per second, and every 10 s while it is overloaded. A report expires after 30 s.
A router without one counts as having room, so an idle network sends none. Nodes pass on only the newest report of each announced router, in at most 10 messages
of 100 reports per second and link, which is about 20 kB/s. The number of consoles does not matter.

Reports are not signed. A compromised router can falsify those of others, which misdirects offers until 30 s after it stops. A console still moves only if it gains.
Nodes of release 0.4.0 and earlier neither report nor relay, and their consoles ignore offers. With them, consoles find other regions by [probing](../docs/discovery.md).

[discovery.md](../docs/discovery.md) has the wire format, and the journal the [design](overflow.md) and the [results](overflow-offers.md).

## Referrals

A router that should not serve the client answers its first packet with a *redirect*, which names two routers. That costs the client one round
trip, and the router no session. A router that keeps the client sends a full referral, in the same round trip as the manifest. It names a random sample of up to 8 routers
with the longest prefix of the client's address, and 2 *remote* ones with a shorter prefix or none. Busy and overloaded routers come last.

| The first router | The client starts with |
|---|---|
| Has a shorter prefix than others, or is draining | The first referred router |
| Has the longest prefix too | A random one of the routers with that prefix |
| No router has a prefix of the client | This router, unless it is busy. Probes then prefer shorter round trips |
| Has neither option, such as a cache in the client's network | This router |

If neither named router responds, the client returns to the first one, which may redirect it only once. Over TCP, a redirect needs a session.
`rankcast_redirects_sent_total` counts the redirects over UDP, of which each client gets several.

The client then [chooses by goodput](../docs/fetching.md). It tries a remote router after a stall, or when an overloaded router [offers](../docs/overflow.md) one. While its router reports no overload and it receives less than 45% of what its
link could carry, it also probes a random one: 8 s after the start (2 s if the router does not order its service), 2 s after such a fall, and then once per minute. It never probes a
remote bootstrap router, which all clients share. It remembers four routers per path in a file, and starts with them the next
time, so it then needs no bootstrap router.

## Announcements

1. A router signs a claim with its public address and prefixes, and sends it to one neighbor.
2. That neighbor, the *validator*, sends a nonce to the address, unless its face already has that address. If the router returns the
   nonce, the validator signs too. At least one neighbor must therefore reach the public address over UDP. Neighbors may lack
   one IP version, so a router checks its second address by a nonce to itself.
3. Routers and origins flood the announcement, with at most 16 KiB in flight per neighbor. Every node keeps about 1.2 kB per router,
   plus its prefixes, for at most 32,768 routers.
4. The validator withdraws the announcement when it loses the router, and its upstream neighbors do when they lose the validator. A router that still runs then claims again through another neighbor.
   An announcement is renewed after 30 minutes, and expires after an hour.

## Busy routers

A router is *busy* from 90% of `--egress-limit` or of one worker's CPU time, until it is below 80%. It tells its new clients, and the
routers within two hops once per second. `rankcast_router_load` is 0, 1 while busy, and 2 while draining. These reports only direct new
clients. Running fetches leave a full port by [overflow](../docs/overflow.md).

## Draining

    rankcast drain --router edge7:6363 --identity publisher.pem

The router withdraws its announcement and tells its clients. Each connects to another router, and takes from the draining one only what
that router does not deliver yet, for a few seconds. A client that waits for a release moves within seconds.
A path without another router becomes a backup path while the client's other paths have one, and tries its router again every minute.
A client without another router is served to its end. The drain lasts until `--cancel` or a restart. Downstream routers
are not drained; they reroute when the router stops.

## Routers that do not answer a survey

A node names each neighbor that is silent for 0.8 s, each that it has lost in the last hour, and each configured peer without a session. Peers
without an address share the entry `a peer whose name does not resolve`. A neighbor
that has not ended its part of a survey, or an origin with another network key, gives the entry `the network behind NAME`. A router that is down for longer, or whose neighbors are all down, can thus be missing from both lists.

`--inventory FILE` replaces that knowledge by your own list. Each line has the name of an identity, or the `listen` address as neighbors see it.
`#` starts a comment.

## Surveys

The command signs a request. Each node verifies it, passes it to all neighbors, and takes the first sender as its parent. It merges its own report with
those of its children, and sends what it has after at most 25 ms. A survey therefore costs at most a request and a reply per link and direction, and the reports.
It ends when every child has ended, or after 1.5 s. A router cannot start a survey, but a stolen one can falsify or drop the reports that it relays.

| 600 idle routers, from the start of the command | All answer | One edge is paused |
|---|---|---|
| Real processes on the loopback interface of one machine with 32 cores: 4 origins, 30 parents and 570 edges; the worst of 3 runs | 0.13 s | 0.87 s |
| Simulated: three tiers, and 80 ms and 2% loss on each link; `RANKCAST_SURVEY_ROUTER_COUNT=600 forwarder_test --gtest_filter='Rollout*Tiers*' --gtest_output=xml` | 0.57 s | 1.12 s |

## Neighbors

Every authenticated face to a router, an origin or a publisher is a neighbor, whichever side opened it. `rankcast status` shows its
state.

| State | Meaning | Cost |
|---|---|---|
| `usable` | | 1 |
| `duplicate` | Both nodes name each other with `--peer`. They use the face that the lower node ID opened, while it responds | infinite |
| `silent` | The face's liveness probes are unanswered | infinite |
| `quarantined` | The neighbor has sent a wrong slice that it marked as verified. It is a next hop only if there is no clean path | 256, plus 16 for each quarantined neighbor whose latest wrong slice is older, up to 384. It halves 2, 4 and 6 s after the latest wrong slice |

Two `--peer` addresses of one neighbor are two usable links. A node ignores a face to itself, so all nodes can share one
peer list.

## The catalog

Each run of an origin keeps a log of its [records and votes](../docs/name-history.md). Every change gets the next version number and
replaces the earlier entry for the same name. Each node copies each log from one next hop towards that origin,
with one delta of at most 32 entries and 31 KiB in flight. Route updates therefore never wait behind a large catalog.

A node verifies a signature once, however many origins announce the record, and drops a record whose signature is
invalid. A record whose key it does not trust is relayed and supersedes older ones, but its content is not served. Nodes can
therefore reload their keys in any order.

| Event | Behavior |
|---|---|
| A router restarts | It queries the entries that Interests and directory requests need ahead of the logs, and serves them after about one round trip |
| An origin is unreachable | Its log stays for 24 hours, so cached content remains resolvable |
| No origin is reachable for 0.5 s | Neighboring routers compare digests of their current records, and copy the records of trusted keys if they differ. A trusted manifest in the record of another key gets the sequence number 0. Names that the origins turn out not to have are removed again |
| An origin restarts | The old log is removed when the new log of the same store is complete |
| A name has no record | The router answers "not found" once a majority of the origins has confirmed that, and one of them has `--origin-count`. Denials are never cached |
| A record is committed | Every origin copies it into its own store and log, whatever its `--prefix` |
| No reachable origin has a record that a router knows | The router reports it to its neighboring origins, or else to the next router towards one. They keep it in memory for a [recovery](../docs/recovery-guide.md) |
| An origin finds a damaged generation | It withdraws as a holder while another holder is reachable, so that all Interests reach an intact copy. If two damaged holders withdraw at once, both announce again for a random time of up to 2 s, and then repair in turn. A holder also announces again if its sources reject its repair for 1 s |
