# The router's rules and constants

The manual's pages on the [router](../docs/router.md) and on [forwarding](../docs/forwarding.md) state what an operator can observe or set. This entry keeps the
thresholds and special cases behind them, as of `787e7854`. Later changes are in their own entries.

## Workers

`--threads N` starts N workers, each with its own socket on the `--listen` port. Client faces are spread evenly over
them. From N = 4, worker 0 is an additional one that gets only TCP clients and 1 in 256 of the others. A cache hit stays on its worker, under a mutex that no other reader takes. A miss and its answer cross through
mailboxes.

A worker with 16 or more faces delays a burst if another face is due soon, so that one wake-up serves both. The delay is at
most 3 ms and about half of the burst's duration, and a quarter of that during start-up or on a shared link. While input is
frequent, a worker also leaves its socket unread for up to 3 ms or about 128 KiB. The kernel's receive timestamps keep that wait out
of the delay measurements.

Worker 0 also owns the faces to routers and origins, routing, the PIT and decoding. Further threads assist it:

| Job | Threads for N workers |
|---|---|
| Hash the decoded generations | N - 1, at most 4 |
| Build, authenticate and send the Data for other routers, while worker 0's load exceeds 10%. Each face stays on one thread. `rankcast_udp_threaded_datagrams_total` counts it | One per other worker, at most 12 |
| Update the service order, from 2,000 active faces | 1 |
| Prefault the cache | 1 + N / 2, at most 4 |
| Read worker 0's socket and authenticate its Data. They start at an input of 2.4 Gbit/s, and stop at half of that. `rankcast_udp_threaded_batches_total` counts their reads | N / 2, at most 2 |

More than 6 workers therefore raise only the rate at which a router sends. Worker 0's receive buffer is N times `--socket-buffer`,
at most 4 times, as far as `net.core.rmem_max` allows. Raise the sysctl to 33554432 on a router that ingests more than 10 Gbit/s.

## CPU load

`--threads auto` starts one worker per CPU that the affinity mask and the cgroup's CPU quota allow at the start. The router warns about a larger number.
Above 90% of its quota, it is busy. `rankcast_worker_pauses_total` counts how often a worker has left its sockets unchecked for over 5, 10 or 50 ms.

A worker's *load* is the fraction of the time in which a face is due and waits, so it includes the time that a quota or another process withholds.

| Load | Effect |
|---|---|
| Any, with at least 16 faces | From 80 Mbit/s, the interval between a face's bursts grows with the worker's rate, to 12 ms at 470 Mbit/s, within the size that each console allows. Timers wait for up to a quarter of it, and share a wake-up. A face that loss limits does not wait |
| Above 50% | Bursts grow until the load is 50% again, or until they are 82 ms apart or have that size. That adds up to 14 ms of queueing delay |
| Above 90% at the longest bursts | The router is busy, and `rankcast rollout` shows the limit `cpu` |
| 100% | Consoles wait in order. The others take turns, with one burst each, and slow ones keep their rates. A console of release 0.4.0 allows no longer bursts, so it gets them only while it reports neither a queue nor loss |

A worker that gets 24,000 Hellos per second lets the kernel drop half of those of clients, and from 48,000 three quarters. That delays a new console by about 5 ms.
Above a load of 50%, it then also sends each Control packet to a client once, instead of as a series.

## The pending Interest table

The PIT has one entry per missing generation, and one record per Interest that waits for it.

| Step | Rule |
|---|---|
| Check | The content needs a trusted manifest, and the Interest must be able to wait here. Every route change repeats the check. A generation in either cache tier is served to any requester. |
| Merge | Each neighbor's requested counts add up. The required rank is the maximum over the neighbors that decode, plus the sum over those that relay. A `verified_only` Interest raises it to full rank, and so does a relayed one at a router with several parent routers. |
| Admit | The entry gets a decoder. While a quarter of the cache is free or evictable, only 8 entries reserve its memory at once; the others take it with their first slice, or return to the queue. Without memory, an entry waits in a queue that is fair between client addresses and then between their faces. Its Interests are acknowledged as waiting, so nobody retries. |
| Fetch | From the disk tier if it has the generation, otherwise from the neighbors. Spare upstream capacity fills the generation to full rank, if the content fits the cache and no parent waits 300 ms for its own upstream. Latency-bound Interests ignore that wait while the uplinks are in start-up. |
| Answer | At full rank, after verification, with source segments and random combinations. Below full rank, by recoding, once nothing is outstanding upstream and the rank covers the neighbor's total count. |
| Remove | When the generation is verified or the session of its last requester ends. An entry whose Interests are all answered, rejected or cancelled keeps its decoder for up to 5 s, and requests nothing in that time. A partial result then moves to the memory cache. |

| Nack | Cause | Retry delay |
|---|---|---|
| no route | No manifest, or neither a next hop nor a cached copy nearby | 50 ms within 1 s of a start or route change, otherwise 250 ms |
| not closer | The requester is at least as close to an origin | 50 ms |
| unavailable | Every neighbor rejects the generation | 250 ms |
| unavailable | A detour would wait for an Interest of its own level or a higher one (`detour_conflict`) | 50 ms |
| overloaded | One of the limits below | 200 ms |
| invalid | The content has no such generation | 200 ms |

## Memory cache

`--cache-size` covers cached generations, generations that faces are still sending, decoders, partial results and the
disk tier's index. It must be at least 1 MiB. Size it to hold the release, alone or together with the router's
peers. With less, consoles take first what the cache holds, and
the uplink repeats each content at about the rate of its fastest console. Each active face also pins its request window, so less than about 2 MiB
per face slows fetches even if the upstream links have spare capacity. Repairs then carry spare slices, about 6% of the bytes at 10% loss.

With more waiting faces than the cache holds generations, a miss of a single client is answered from copies of its stripes, each of which is
released on delivery. If the clients are slow and the upstream keeps up, the answer also has only as many stripes as fit the face's share of
the cache, at least 2 (`rankcast_pit_truncated_answers_total`). The client requests the others again, so the router fetches a generation up to 4 times.
Below about 250 KiB per face, this costs upstream traffic, and below about 100 KiB it also bounds the clients' total rate.

Both tiers evict from a sample of 32 generations. The first to go are those that no reader is approaching, lowest hit
rate first. Next is the one that the nearest reader reaches last. A victim takes its block, which is 1/64 to 1/128 of the cache, with it, except what ranks
in the best quarter of the sample. Consoles therefore find long runs. Within a content, a member of a peer group evicts
the generations that it owns last, and before them those for which it is the successor.

A neighbor's mismatch report makes the router hash its cached copy again, and drop it only if it differs from the
signed hash tree. A report about a partial result makes it fetch and verify the whole generation.

## Limits

The last column is the `reason` label of `rankcast_drops_total`.

| Resource | Limit | Beyond it | Reason |
|---|---|---|---|
| Waiting Interests per client face | 1,024 | Nack | `face_miss_limit` |
| Waiting Interests per client address or IPv6 /64 | 49,152 | Nack | `address_miss_limit` |
| Waiting Interests in total | 65,536 | Nack to the face that has the most | `pit_limit` |
| Time without a packet from a face with waiting Interests | 1.5 to 3 s | Nack | `silent_requester` |
| Admitted data entries | Half of `--cache-size`, at most 2,048 | Queued | |
| Admitted hash pages | 512, even if memory is full | Queued | |
| Messages queued for worker 0 | 32,768 | Nack | `forwarder_backlog` |
| Re-verifications | 256 per second, 32 per face | Report ignored | `mismatch_report_rate` |
| Prefetches | 64 | Refused | |
| Surveys | 16 at once per neighbor, 4 MiB of reports each | Ignored | `survey` |
| Fetch reports | 50 per second and face | Ignored | `fetch_report` |

A face pins a generation in memory until it has received its answer. These rules keep slow readers from blocking the cache:

- While other faces wait for memory, the router rejects the Interests of a face that pins more than it completes in 4 s, if its address pins
  more than an equal share. It then limits that face's open Interests for 5 s (`pinned_memory`).
- While another address waits, an address that pins half of the cache through 8 or more faces loses those answers, whatever its rate,
  unless most of those faces are answered from single stripes.
- If fewer than 8 entries are admitted in 500 ms, the router also stops serving hits on some pinned generations. It then moves decoders from a stalled
  content to one that has none.

## Sender limits

A receiver chooses its own rate. Routers and origins bound that choice on every face, from the face's loss reports.

| Limit | Condition | Effect | Counter |
|---|---|---|---|
| Window | Always | At most 1,024 unreported packets (65,536 for a node), plus 8 for each one recently delivered | |
| Delivery limit | Over 50% loss in 4 consecutive periods | Twice the delivery rate, until loss is at most 25% | `rankcast_delivery_limit_activations_total` |
| Circuit breaker | Over 40% loss in 5 consecutive periods | A tenth of the delivery rate for 2 s. The time doubles, up to 32 s, whenever the loss returns at once | `rankcast_circuit_breaker_trips_total` |
| Egress limit | `--egress-limit RATE` is set | All clients together get at most that rate | `rankcast_egress_limit_waits_total` |

A period covers at least 64 packets. It lasts at least 1 s for the circuit breaker, and otherwise two round trips, within
0.2 to 2 s. Neither limit goes below 20 packets per second, and both end when an outage ends or the neighbor's address
changes. A client that reports lost packets as received evades both, and only the egress limit bounds it.

The egress limit counts the IP bytes of client sessions on all workers. Handshake replies and traffic to routers and
origins do not count. Faces take turns, about once per 10 ms, and what one does not use goes to the others. A client with two
paths to one router has two shares. Use it to stay within a contract or to leave room for other services; congestion
control does not need it.

Data is ECN-capable once one ECN-capable probe packet has arrived. After 8 losses without a later arrival, the sender
probes again, so a path that drops such packets still works. `rankcast_ecn_capable_slices_sent_total` counts them.
A Control packet that leaves with a burst has the same codepoint, unless no further Data can follow. Receivers ignore its marks.

## Defective paths

| Defect | What a router or an origin does |
|---|---|
| A stale NAT entry, or a dead ECMP route, to a `peer` | After 4 s without a reply, it also sends a Hello from a new source port every 4 s. The session uses the port that is answered first |
| A network card or tunnel that silently loses segmented (GSO) messages | After 16 consecutive losses, or 256 with lengthened bursts once a burst has arrived, a face sends single datagrams until a segmented pair has arrived. After 8 sampled bursts that were lost whole, the same holds for bursts of at least their length. The distance between the probes doubles |

## Detours

A detour is a request to a router that is not a next hop. The router estimates each neighbor's delivery time from the link's rate
and round trip, its backlog, and how long recent requests have waited there. It uses a detour that needs less than half the time
of the next hops, with a margin of 50 ms, or 500 ms for a peer. This bypasses a slow link, a saturated parent and a path that drops full-size packets.
One detour supplies all of the demand for a generation. While the link to a detour or a peer has a backlog of 500 ms, further
generations wait in the router.

A detour can be up to 16 hops longer than the shortest path. The candidates are the 16 neighbors that are closest to an origin,
except those that themselves wait for the generation. A neighbor that rejects detours is skipped for 50 ms, doubling up to 4 s.
A quarantined neighbor can be a faster detour from 2 s after its last wrong slice; that delay doubles with each further one.
`rankcast_pit_detour_interests_total` counts the detours that a router has accepted.

## Peer groups

Two linked routers are peers if they are equally many hops from their nearest origins, and their round trip is at most 50 ms.
They also stay peers while their lowest distances of the session are equal.
Peers tell each other their peers, so a ring or chain forms one group of up to 32 routers within 8 hops.
`rankcast_routing_group_peers` is the number of other members.

A member's ID derives from its host name and `--listen` address. If a peer has the same one, it uses its random node ID.
A hash of the generation and the member IDs ranks the members for each generation. The first is its *owner*, and the second its
*successor*. Members request it along the path to the owner. An owner that lacks it asks the successor, unless the request came from that
direction. The last router on this path fetches it over its own uplinks, so one copy enters the group and the uplinks share the load.
A full cache keeps the generations that it owns longest, and then those for which it is the successor. Four routers that each cache 35%
of a release hold all of it.

| Case | Behavior |
|---|---|
| The link to the owner is more than 4 times slower than the next hops, plus 200 ms | The router uses its next hops |
| The successor is 500 ms slower than the owner's next hops | The owner uses its next hops |
| The uplink at the end of the path is slow | That router takes a detour. A member waits for each generation as long as its own uplinks need for 8 MiB, and at most 4 s |
| A member has little memory | It waits at most 250 ms per MiB of `--cache-size` for an owner, because waiting generations block its other misses |
| The owner's uplink is down | It keeps its share, and fetches the missing part through its peers |
| The content exceeds the cache | A console's window must not displace the router's share. Its Interests are therefore served at up to twice its rate, or at half of its rate while it has a backlog of answers |
| A member fails | The successors own its share, and fetch what they have not cached |
| A member joins or restarts | It gets its share from the successors, as far as they have it. They evict what it has not requested yet only after their other copies. After a restart it owns the same share |
| Hash pages, and contents of up to 1 MiB | They have no owner |

Beyond its share, a member needs about 1 MiB per active console. The other members need room for the share of one that fails;
without that room, they fetch parts of it repeatedly until the member returns.
Without peer links, the small caches of a site do not add up.
Peer links carry most of each content, so make them at least as fast as the group's uplinks together.

## Progress

Faces take turns at each router, so a console's share shrinks with every hop. These rules still bound its wait:

- **Stalled misses go first.** A console whose oldest miss has had no answer for 1 to 2 s is *stalled*. Each router on the way to
  the origin *expedites* that miss: it gets memory and a request window before all others. A console has one such miss per router, and they
  are served in the order in which their consoles stalled. A stalled console therefore waits for at most one generation of each other console and router that it uses.
  Beside other addresses, one whose consoles wait for n different generations takes n times as long to count as stalled, and at most 5 to 6 s.
  `rankcast_pit_stalled_entries_total` counts these misses; it rises only if an uplink is saturated or broken.
- **Only an answer ends a wait.** A console keeps its position through Nacks and new sessions, and a router retries its miss while it has a next hop. During an outage of its uplinks, a router keeps
  requesting its expedited misses for 2 s after it has rejected them, unless they came over a detour. A miss loses its priority when no stalled console waits for it.
- **Requests leave a link that passes too little.** A request is *overdue* if it has taken 0.4 s plus 8 round trips longer than the link's slices need at
  a quarter of its estimated rate. It then moves even to a neighbor whose window is full, and the link gets one request at a time until one
  completes in time. A move waits equally long for the confirmation of its Cancel.
- **Queues stay in the router.** Demand that is raised, rejected or left by a failed or quarantined neighbor waits for a request window, and keeps its
  turn. While an expedited request is open on a link, such demand is not sent as urgent. Nothing that goes first therefore waits for more than about two windows on a link.
- **A move loses no position.** When the oldest waiting request moves to another neighbor, or any waiting request to a quarantined one, it leaves a *reservation*: an Interest for one
  slice. A request moves to a detour only after that has answered a reservation.
- **An intact neighbor keeps its requests.** Each moves to a quarantined neighbor only after 1.5 s, doubling to 12 s with each mismatch.
  Of two quarantined neighbors, the one with the older wrong slice counts as intact.
- **A console keeps its requests** at a silent router while it has no other. Slices behind a TCP retransmission therefore count.
- **A console obeys an overloaded router.** It keeps only as many Interests open as that has accepted, and one more for each that completes.
- **A console does not reconnect** to a router which has reported that all of its Interests wait.

## Order of requests

Behind a saturated uplink, contents share the rate in proportion to their weights. A content's weight is the sum over the faces that
wait for it. A client's face counts 1, and a router's face counts the weight in its Interests, up to 4,096. A detour carries only
the number of its sender's own consoles. A ninth of the rate is shared equally, so no content starves. Within a content, faces take turns.

Contents of up to 1 MiB go first, in every tier. After a burst of 8 MiB, they go first for at most half of the rate.

## Saturated routers in series

A router without spare upstream capacity fetches only the rank that is requested, and takes each such generation from one parent.
A router with several parents that are routers decodes a generation of which its children relay a third or more. That saves traffic at
parents which also serve the same consoles, and adds traffic at other parents.

## Which generation is next

A console reads in ascending order, and splits each generation among its routers in coded shares. For a range of 64 MiB or more, that changes
while one of its routers is *scarce*:

| A router is scarce if | Until |
|---|---|
| The contents of 64 MiB or more that had a miss in the last 5 s together exceed its larger cache tier, and a console has needed an uncached generation more than 16 MiB from the other misses | They fit |
| Its uplink has a backlog or a parent is scarce, and its waiting consoles use less than 85% of what arrives, because they wait for different generations or shares | The content has had no miss for 5 s |
| For one console: it has a scarce router, and this router's cache is too small, its uplink has a backlog or a parent is scarce | Either ends |

A scarce router tells its consoles which generations it has cached and which are pending, as up to 128 ranges each. Consoles ask four times per second,
and tell it only the generation of their next Interest. A console then takes whole generations from that router, and selects the first of these that it lacks:

1. A cached one.
2. A pending one.
3. The next one which none of its other routers has: after the router's latest miss or, if the cache is scarce, after its own last generation from there. Those at the router's scarce parents go first.
   If this run meets the run of another router, a hash of the router's ID selects a new start, so all of its consoles continue at the same generation.

Slow consoles thereby take a part of each pass that a faster one causes, and routers with thin uplinks fetch different parts of a content.
A console keeps its sessions with routers whose only scarcity is the uplink, even if its link is full. It keeps about 0.6 s of misses at a scarce router, plus two round trips to its parent. Each router adds one ascending run of writes to the console's disk.

A tree, update or preload follows the same rules from the moment that a router is scarce, for each content of which it needs 64 MiB or more. A resumed preload keeps its order.
The generations of incomplete frames wait in memory, up to one window plus eight frames. Beyond that, the oldest are fetched again when their frames complete.

Routers ask their parents the same question while they wait for them, and their other neighbors while they have a backlog or a scarce parent. A neighbor with a backlog then counts as scarce,
and lists the cached generations around the one in the question. A generation goes to the first of these:

1. Any neighbor that has it cached and whose link is idle, without waiting for its turn.
2. A parent that has it cached or pending.
3. If all parents are scarce, the one that a hash selects. Its weights are the parents' uplink rates, so that their other children agree.

A generation that the router recodes for another router is exempt, and a parent gets none while the link to it has a backlog of 500 ms.

## Disk cache, revocation and prefetch

- Up to 16 disk reads run at once. A read times out after 2 s without any completion, and after 10 s in any case. All misses then bypass the disk until it has completed that read.
- A mismatch report makes the next read of a slot use the hash tree again. The index has 128 bytes per slot. The file of records is replaced within 1 s of a change.
- A revocation rejects open Interests with *no route*, releases decoders at once, and releases cached generations in batches of 512. No disk slot is erased while the catalog loads, and unreachable origins revoke nothing.
- Until a prefetch ends, its tier evicts other generations first. It fails as too large if a pass over the missing generations gains nothing.
- A router caches the hash pages of its generations, also those that no console has requested from it.

## Operation

- The admin port closes its oldest connection beyond 64, or a 16th of `ulimit -n`.
- A daemon exits 6 for an address that is not assigned, and 3 for one that does not resolve. Only code 2 stops systemd's restarts.
- The container image was built once, with buildah 1.28 on a base from `debootstrap`, and served a release as two origins and a router in chroots.
- The kernel counts a coalesced batch as one drop, so `receive_buffer_full` is scaled by the recent mean batch.
- A node sends all revocations to a new neighbor before any route. A router repeats a failed write of one every 10 s.
- A proof of "not found" has under 3 kB with four origins. Without proofs, the routers that must agree on a denial include alternate, remembered and referred ones, and backup paths.
