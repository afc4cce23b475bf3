# Open: some small fetches take more than twice as long in loss bursts

The loss sweeps showed it, and an independent model tester (routers) reproduced it as `small_fetch_exceeds_factor_two_in_burst_loss`.
Fetches of 100 kB miss the cache, over two hops with 10% loss in bursts of 8 packets. The case permits 1 of 240 above twice the loss-free 0.24 s.

## Cause

Such a fetch takes a few round trips, and a burst can cover a handshake, an Interest or a whole round of repairs ([small fetches](small-fetches.md)).

## What we tried

| Variant | Fetches of 240 above 2 | Largest ratio |
|---|---|---|
| Release 968c958 (the tester's runs) | 5, 7, 3 | 4.71 |
| The present code | 8 | 2.68 |
| Four spare slices per stripe in each repair to a client | 3, 5 | 2.20, 6.10 |
| Eight, on every hop | 5 | 6.40 |

Spare slices gave no gain beyond the noise, so we kept none. The remaining outliers are not traced.

## Test

The case, which is expected to fail.
