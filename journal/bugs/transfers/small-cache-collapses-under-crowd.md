# A cache far below 1 MiB per console bounded their total rate

An earlier rehearsal showed it, and an independent model tester (routers) reproduced it as `small_cache_collapses_under_crowd`.
60 consoles at 2 Mbit/s each fetch their own 3 MB through a cache of 5 MiB, and missed the case's deadline of 30 s.

## Cause

A generation stayed in memory until its console had received it, which takes 1.1 s at that rate. The cache holds 19 generations, so the 60 × 11.4 generations need
about 40 s (calculated), and took up to 46 s. No change of the order or of the shedding could meet the deadline.

## Fix

We first gave up, because we saw only two ways: to exceed `--cache-size`, or to serve parts of a generation that is not verified as a whole. A third way verifies the whole
generation and then keeps only a part. `StripeLimiter` does so while more faces wait than the cache holds generations, for a miss with a single client:

1. The answer uses a copy of each stripe, which is released on delivery. The generation itself is evictable at once. This alone would move the bound by a factor of only 1.75.
2. The answer has only the stripes that fit the face's share, and ends with the Nack *cancelled*. Clients of every release then request the rest.

The second step fetches a generation again. It therefore applies only while decoders have less than a quarter of the cache, which shows that the upstream keeps up, and while the cache
turns over less than once per 200 ms. Faster answers wait for round trips, which fewer stripes do not shorten. The limits on pinning count stripes, or they would shed the additional readers.

That passed the case, whose consoles have three addresses. With two, only 11 of 60 finished, and the router rejected 29,000 Interests: one address always pinned half of the cache, and lost
all of its answers for that. An address that is answered from stripes is now exempt from this rule, but not from the one on its rate.

Simulated, one seed each. The first row is the case's load, and each other row changes it.

| Load | Slowest fetch before / after, in s | Upstream copies before / after |
|---|---|---|
| 60 consoles at 2 Mbit/s, 5 MiB (13.4 s with 256 MiB) | 44.1 / 24.0 | 1.33 / 2.18 |
| 2 MiB | 111 / 56.1 | 2.02 / 3.19 |
| An upstream round trip of 40 ms | 45.9 / 28.0 | 1.38 / 2.20 |
| An upstream of 50 Mbit/s | 51.3 / 41.3 | 1.42 / 1.34 |
| An upstream of 20 Mbit/s | 81.2 / 81.8 | 1.12 / 1.13 |
| 10% loss | 50.8 / 28.9 | 1.58 / 2.22 |
| TCP | 32.2 / 16.4 | 1.10 / 2.00 |
| Consoles at 50 Mbit/s | 1.7 / 1.2 | 1.06 / 1.06 |
| 1 MB at 0.3 Mbit/s | 92.8 / 62.5 | 9.80 / 3.20 |
| One content of 20 MB at 10 Mbit/s | 29.9 / 33.1 (medians 21.7 / 21.1) | 4.15 / 4.93 |

On real processes, the case's slowest fetch took 21.4 s.

## Cost

The upstream copies above, and one copy in memory per such miss. A generation whose stripes are copied is evicted sooner, so a reader that is close behind can miss it (last row).
The copies are on the heap, beside the pool: with 64 greedy sessions and 8 MiB of cache, the peak resident set grew by 27 to 55 MiB in 6 runs, and by 28 MiB in one run before.
A router with more memory than one generation per waiting face is unchanged. Memory still bounds the rate, at about 100 KiB per console instead of 280.

## Test

The case, `CrowdedCacheTest`, `PinLimiterTest` and `OverloadTest.TruncatedAnswersEndWithANackAndStayWithinTheCache`.
