# Loss repair: the sender attributes losses

## Problem

Every link loses 1 to 10% of its packets in both directions. Repair must waste under 0.5% of the slices, keep the
uplink under 1% of the content, and cause no retries while a router waits for its upstream.

## Options

1. **The receiver attributes.** Data carries a slice index per request and stripe, and the receiver asks again for the
   missing count on any face. This was the starting design. It was rejected on paper, not built: the loss of a
   stripe's last slice leaves no index gap, and a face's sequence gap does not say which request it hit. At 5% loss,
   30% of requests lose the last slice of some stripe (1 - 0.95^7), so a second, per-request status exchange would
   have been the common path.
2. **The sender attributes** (chosen). The receiver settles sequence numbers in run-length reports. The sender keeps
   8 bytes per run of unsettled packets and answers each loss with a new combination. A face then delivers a *count*
   reliably, and the consumer, the PIT and the origin contain no loss handling. The cost: a repair stays on its face
   unless the consumer cancels and moves the request.

Interests, Cancels and loss reports share one reliable ordered stream. Order removes three cases that unordered
frames need state for: a Cancel before its Interest, an Interest repeated after it was served, and replays. The price
is head-of-line blocking, which the redundancy below pays for.

## What each redundancy gains

Simulated at commit `12c3362`, one seed, each change alone. "Burst" is `scenarios/example.toml` with 10% Gilbert loss
(mean burst 4) on every link. "Small" is the same with 1,000 consoles, 100 KB and no fault.

| Variant | Example p99 stretch | Burst p50 / p99 stretch | Small p50 / p99 time | Burst uplink ratio |
|---|---|---|---|---|
| All on | 1.058 | 1.101 / 1.190 | 129 / 490 ms | 0.20% |
| Each chunk in 1 packet instead of 3 | 1.062 | 1.124 / 1.211 | 137 / 644 ms | 0.16% |
| Latency-critical Control packets once instead of 3 times | | 1.112 / 1.235 | 133 / 623 ms | 0.19% |
| First Hello once instead of 3 times | | | 131 / 542 ms | |

All three stay on: together they use a fifth of the uplink budget. The guess that head-of-line blocking would be
expensive without redundancy was wrong for bulk transfers, where the request window hides it (2%). It matters for the
tail of small fetches.

## Header size

The ceiling on goodput is the header. Truncating the sequence number and timestamp to 24 bits, naming the generation
by a 16-bit request ID and dropping the slice index gives 21 bytes with the checksum: 1.0425 IPv4 bytes per content
byte, against 1.053 for the 33 bytes first planned. The example scenario measures 1.043 with all Control packets.
With a target of 94% of capacity, that doubles the room left for congestion control, from 1.0 to 1.9 points.

## Spare slices

Each round of repairs costs a round trip, and at 10% loss a window of 1,000 slices needs three to six rounds. From the third
round to a client, and the second between nodes, an otherwise idle sender adds one to three slices per stripe.

Simulated, 1 MB over 200 or 1,000 Mbit/s and 20 ms behind a 40 ms backbone, 100 seeds each.
The median is 1.8, so fewer late rounds cannot give it much margin.

| Variant | Worst slowdown | Rank waste of 1 MB at 100 Mbit/s |
|---|---|---|
| Chosen | 2.05 | 0.18% (0.08% without spares) |
| One more spare per round | 2.01 | |
| Clients from the second round | 2.06 | 0.41% |

Measured, 25 MB over 200 Mbit/s and 150 ms: none of 60 fetches exceeded 2 (worst 1.52), against 8 to 11 of 30 with the earlier
controller and no spares. Start-up now ends on loss only if that is far above 10%; a test against the learned loss rate gave slowdowns of up to 4.6.

## Fast fetches through a cold router

We believed that only 1 MB exceeded the factor of 2. That came from sweeping four sizes over one path. The slowdown is a sawtooth in the size,
and two paths are worse than one.

A trace of the senders shows the cause. A router answers only when a generation is complete, so the backbone's two or three rounds of repairs, the
client's start-up and the access link's repairs run in series. The client's rate estimate cannot grow meanwhile, so its request window
releases the content in batches, and each batch pays the backbone's rounds again. Of a median slowdown of 1.81 at 1 MB, loss on the backbone
alone gives 1.63, and on the access link alone 1.21.

Simulated at `012db1a` over 1,000 Mbit/s and 20 ms behind a 40 ms backbone, with 100 or 150 seeds per size. Each cell gives the size with the most runs above 2.

| Variant | One path | Two paths | Cost |
|---|---|---|---|
| Present | 2.5 MB: 4% | 9 MB: 34% | |
| A: in start-up, a sole hop's window covers 12 times the wait; one more spare between nodes | 2.5 MB: 11%. None of 3,000 at 1 MB | Not swept | |
| B: as A, but a fixed window of 8, 12, 16 or 32 generations while a request waits | 1 to 5%, above the window's size | Not swept | |
| B with 48 generations | None at six sizes from 2 to 18 MB | 6 and 9 MB: 29% | 30 consoles of 5 Mbit/s with different content behind a 64 MiB cache take 64 s instead of 51 s, and the origins send 2.26 copies instead of 1.07 |
| C: two spares between nodes from the first round | None at eight sizes (worst 1.99) | 9 MB: 6% | Up to 2 slices per 32 on an idle backbone (calculated) |
| C with three spares | None (worst 1.99) | 9 MB: 7% | Up to 3 per 32 (calculated) |

None is kept. A looked like a complete fix until other sizes ran: it only moves the peak. B also shortens loss-free fetches by 12 to 22%, but
the client cannot know whether the router has memory for its demand.

### Spare slices from the first round (chosen)

If one round of repairs nearly always suffices, every round trip at most doubles, however many run in series. That was the idea of C, and we had
rejected it on a faulty implementation: a stripe's losses arrive in several reports, and each later loss used up a spare, so the round left with
none. Now only the loss of a repair uses a spare.

Simulated, 20 ms access links behind a 40 ms backbone. The cells are p50 / max of 60 to 150 seeds. Each row adds to the one above it.

| Variant | 1 Gbit/s, 1 MB | 2 x 1 Gbit/s, 2.5 MB | 2 x 1 Gbit/s, 6 MB | 2 x 1 Gbit/s, 9 MB |
|---|---|---|---|---|
| Before (40 seeds) | 1.83 / 2.02 | 1.86 / 2.24 | 1.81 / 2.24 | 1.93 / 2.20 |
| Two spares between nodes in the first round, if the sender is idle | 1.57 / 1.77 | 1.62 / 2.26 | 1.69 / 2.03 | 1.72 / 2.16 |
| Also while it has a queue, as it has throughout start-up | 1.54 / 1.85 | 1.60 / 1.90 | 1.64 / 2.10 | 1.61 / 1.92 |
| Three spares | 1.53 / 1.75 | 1.55 / 1.79 | 1.57 / 1.93 | 1.61 / 1.89 |
| Only for latency-bound Interests; a dependent slice is replaced at a hop that has the generation | 1.52 / 1.99 | 1.55 / 1.79 | 1.55 / 1.78 | 1.61 / 1.90 |
| A spare slice replaces a dependent one | 1.52 / 1.72 | 1.54 / 1.67 | 1.55 / 1.78 | 1.61 / 1.79 |

The last two rows concern the 3% of generations in which a random combination is dependent. We had taken their cost for one slice. But the console
could ask its other router for that slice, which then fetched the whole generation, and a router discarded the spares that would have completed it.

Spares on every backbone link would cost origins up to 9% for the whole patch (calculated). Only the console knows whether latency matters, so it
marks its Interests while the fetch is at most 128 MiB and its links have spare capacity. A router passes the mark on while its own uplinks have.
With a limit of 32 MiB, fetches of 45 and 60 MB over three hops reached 2.18. We rejected two rules for the sender on paper: a token bucket is
spent on slow consoles, and a limit on the generation index misses resumed fetches.

| Origin bytes per content byte, one seed | 1 MB, 1 Gbit/s | 25 MB, 1 Gbit/s | 100 MB, 1 Gbit/s | 200 MB, 1 Gbit/s | 25 MB, 100 Mbit/s | 25 MB, 20 Mbit/s |
|---|---|---|---|---|---|---|
| 10% loss, before | 1.198 | 1.177 | 1.178 | 1.182 | 1.180 | 1.188 |
| 10% loss, after | 1.312 | 1.255 | 1.199 | 1.182 | 1.194 | 1.190 |

Not built, because no longer needed: passing source segments on before their generation is complete, and read-ahead by the router.

The remaining outliers had two other causes. A face with an idle sender reported its low rate as a fair rate, which slowed the origin's other faces
([fair-rate.md](fair-rate.md)). And a console moved a request that had waited through two backbone repairs to its other cold router, which started
again. A move now counts the target's mean wait twice instead of 1.5 times. Of 2,000 random paths, that lowered the worst slowdown from 2.07 to 1.98.

### Long backbones

Seed 30500 of `sweep_links.py random-paths` had a slowdown of 2.16: 33 MB over two hops of 209 ms. We expected more rounds of repairs, but the
edge router had left start-up at 8,500 packets/s on a link of 55,000. Its parent delivered single generations, so the sustained rate was low, and one
generation at six times that rate built the queue that ends start-up. Other seeds then showed three more causes.

Simulated. Each row adds to the one above it. "Short" is the 2,356 of seeds 30000 to 49999 that have under 12 MB, a backbone of over 50 ms, and
access links that need under two of its round trips. Those were the seeds that we tuned on.

| Change | Seeds 30000 to 31999: worst, runs above 1.8 | Short: worst, runs above 1.8 |
|---|---|---|
| None | 2.16, 10 | |
| Start-up ends at the rate of the burst that built the queue | 1.94, 6 | 2.21, 28 |
| Four spare slices instead of three, which cuts second rounds from about 1.5% of generations to 0.3% (calculated) | | 1.99, 17 |
| A move does not trust a start-up rate below the link rate | | 2.08, 6 (with a fixed factor of 6) |
| A lone repair counts as one packet's time. It had counted as a burst of 48, so a rate of 7,000 packets/s fell to 300 | | 1.85, 4 |

The fixed factor also kept requests on paths that really were slow: of 600 small fetches over two random links, 1% took over twice as long.
With the measured link rate as a bound, the worst took 1.23 times as long, and the mean did not change.

A later rule stopped filling generations behind a parent that waits 300 ms, which a distant parent always does. Each dependent slice then cost the
backbone's round trip again. On the short seeds of 50000 to 69999 with two paths and a core router, the worst slowdown was 1.97. It is 1.80 now
that latency-bound demand is exempt during start-up.

### A loss burst among the first packets

A simplification of the controller removed its special treatment of the first packets, which the contention cases did not need. One burst in the
first sample then ended start-up, and left a 100 Mbit/s link at 1,200 packets/s. With burst loss, 51 of 1,800 fetches of 1 to 10 MB exceeded the
factor of 2. Outside a crowd, such a sample no longer counts as recent loss, and 3 exceed it. Why the rate stayed low for over a second is not traced.
