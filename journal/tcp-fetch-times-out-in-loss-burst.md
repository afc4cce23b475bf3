# Open: a very long loss burst outlasts a short timeout over TCP

The checker showed it, and an independent model tester (routers) reproduced it as `tcp_fetch_times_out_in_loss_burst`.
UDP is blocked, and the downlink loses 390 consecutive packets. The fetch exits 3 with `--timeout 12`. Bursts of 150 and 250 packets only delay it.

## Cause

Such a burst lasts for a number of packets. The kernel backs off, so only the replies to four new connections per second cross the link
([TCP transport](tcp-transport.md#long-loss-bursts)).

## Why it is open

A client can make the router's kernel send more only by opening more connections. It cannot tell this burst from a partition, after which
[all of those connections arrive at once](tcp-crowd-never-reconnects-after-pause.md). A higher rate would also only move the limit to a longer burst. We did not try one.

## Test

The case, which is expected to fail.
