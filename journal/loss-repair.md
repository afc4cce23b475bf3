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

Simulated, 1 MB over 200 or 1,000 Mbit/s and 20 ms behind a 40 ms backbone, 100 seeds each. This is the only cell of
`sweep_links.py long-paths` that exceeds 2. Its median is 1.8, so fewer late rounds cannot give it much margin.

| Variant | Worst slowdown | Rank waste of 1 MB at 100 Mbit/s |
|---|---|---|
| Chosen | 2.05 | 0.18% (0.08% without spares) |
| One more spare per round | 2.01 | |
| Clients from the second round | 2.06 | 0.41% |

Measured, 25 MB over 200 Mbit/s and 150 ms: none of 60 fetches exceeded 2 (worst 1.52), against 8 to 11 of 30 with the earlier
controller and no spares. Start-up now ends on loss only if that is far above 10%; a test against the learned loss rate gave slowdowns of up to 4.6.
