# Loss more than doubles the fetches of consoles that share a very small cache

An independent model tester simulated 80 random networks with 10% loss on every link and without it. In two, a fetch took over twice as long: 2.22 and 2.32 times.
Both had an edge cache of 3 MiB and an uplink with a round trip of 150 ms. Release 0.4.0 has it too.

| Edge cache; five consoles, two contents of 16 MB, bursts of 4 losses | 3 MiB | 8 MiB | 16 MiB | 1 GiB |
|---|---|---|---|---|
| Slowest fetch without loss, s | 6.3 | 5.5 | 5.4 | 5.4 |
| With loss, s | 13.8 | 6.8 | 6.5 | 6.5 |

## Cause

The edge can fetch four generations at once. Each takes 0.25 s without loss. With loss, nearly every one needs a round of repairs at the parent and one on the uplink, and takes at least 0.45 s.
The spare slices of [the case with one console](small-cache-exceeds-factor-two-under-loss.md) accompany repairs, so they cannot remove the first round.

## Fix

A router whose misses wait for memory requests spare slices together with the generation: the mean loss of a stripe plus two standard deviations. It does so only on a link with at least 5% loss and spare capacity,
whose round trip is longer than the transfer of a generation.

| `shared_small_cache_exceeds_factor_two`, 4 seeds; 6.1 s without loss | Slowest fetch, s |
|---|---|
| Before | 13.0 to 13.7 |
| The spare slices of one parent's repairs also replace the losses of another | 12.7 to 13.3 |
| The mean plus one standard deviation | 11.4 to 11.6 |
| **Plus two** | 10.7 to 11.3 |
| Plus three | 10.3 to 11.3 |

The uplinks carry no more than before, because fewer repairs and their spares follow. With one parent, whose link is full, the time is unchanged and the uplink carries up to 9% more.

The first version also requested them with each retry, in start-up, from quarantined neighbors and beside expedited requests, which they passed.
[A sweep](ordered-origin-answers-time-out-expedited-miss.md#the-sweep-still-fails-for-some-traces) then failed in 3 of 600 timings. With those exceptions, the slowest fetch takes 10.8 to 11.1 s.
